package attest

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/ecvrf"

	"capline/internal/proto/ident"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func unhex(text string) []byte { return must(hex.DecodeString(text)) }

// Examples 19 to 21 of RFC 9381, appendix B.4, for ECVRF-EDWARDS25519-SHA512-ELL2.
var rfc9381 = []struct{ secret, public, alpha, pi, beta string }{
	{
		secret: "9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60",
		public: "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a",
		alpha:  "",
		pi:     "7d9c633ffeee27349264cf5c667579fc583b4bda63ab71d001f89c10003ab46f14adf9a3cd8b8412d9038531e865c341cafa73589b023d14311c331a9ad15ff2fb37831e00f0acaa6d73bc9997b06501",
		beta:   "9d574bf9b8302ec0fc1e21c3ec5368269527b87b462ce36dab2d14ccf80c53cccf6758f058c5b1c856b116388152bbe509ee3b9ecfe63d93c3b4346c1fbc6c54",
	},
	{
		secret: "4ccd089b28ff96da9db6c346ec114e0f5b8a319f35aba624da8cf6ed4fb8a6fb",
		public: "3d4017c3e843895a92b70aa74d1b7ebc9c982ccf2ec4968cc0cd55f12af4660c",
		alpha:  "72",
		pi:     "47b327393ff2dd81336f8a2ef10339112401253b3c714eeda879f12c509072ef055b48372bb82efbdce8e10c8cb9a2f9d60e93908f93df1623ad78a86a028d6bc064dbfc75a6a57379ef855dc6733801",
		beta:   "38561d6b77b71d30eb97a062168ae12b667ce5c28caccdf76bc88e093e4635987cd96814ce55b4689b3dd2947f80e59aac7b7675f8083865b46c89b2ce9cc735",
	},
	{
		secret: "c5aa8df43f9f837bedb7442f31dcb7b166d38535076f094b85ce3a2e0b4458f7",
		public: "fc51cd8e6218a1a38da47ed00230f0580816ed13ba3303ac5deb911548908025",
		alpha:  "af82",
		pi:     "926e895d308f5e328e7aa159c06eddbe56d06846abf5d98c2512235eaa57fdce35b46edfc655bc828d44ad09d1150f31374e7ef73027e14760d42e77341fe05467bb286cc2c9d7fde29120a0b2320d04",
		beta:   "121b7f9b9aaaa29099fc04a94ba52784d44eac976dd1a3cca458733be5cd090a7b5fbd148444f17f8daf1fb55cb04b1ae85a626e30a54b4b0f8abf4a43314a58",
	},
}

func TestTheVRFIsThatOfRFC9381(t *testing.T) {
	for _, v := range rfc9381 {
		alpha, pi := unhex(v.alpha), unhex(v.pi)
		if proof := ecvrf.Prove(ed25519.NewKeyFromSeed(unhex(v.secret)), alpha); !bytes.Equal(proof, pi) {
			t.Errorf("the proof for %q is %x", v.alpha, proof)
		}
		public := Public{VRF: unhex(v.public)}
		if beta, err := public.verifyVRF(alpha, pi); err != nil || !bytes.Equal(beta, unhex(v.beta)) {
			t.Errorf("the output for %q is %x, %v", v.alpha, beta, err)
		}
	}
}

func TestAProofHoldsOnlyForItsOwnManifestAndKey(t *testing.T) {
	signer, manifest := NewSigner([32]byte{1}), ident.Hash{7}
	seed, proof := signer.Seed(manifest)
	// A signer made again, as on another ledger node, must give the same seed.
	if again, _ := NewSigner([32]byte{1}).Seed(manifest); again != seed || must(signer.Public().VerifySeed(manifest, proof)) != seed {
		t.Fatal("one manifest has two seeds")
	}
	if _, err := signer.Public().VerifySeed(ident.Hash{8}, proof); err == nil {
		t.Error("the proof holds for another manifest")
	}
	// The last key is a point of small order, under which one proof would hold for any input.
	for _, key := range [][]byte{NewSigner([32]byte{2}).Public().VRF, nil, append([]byte{1}, make([]byte, 31)...)} {
		if _, err := (Public{VRF: key}).VerifySeed(manifest, proof); err == nil {
			t.Errorf("the proof holds under the key %x", key)
		}
	}
	for i := range proof {
		changed := bytes.Clone(proof)
		changed[i] ^= 1
		for _, bad := range [][]byte{changed, proof[:i]} {
			if _, err := signer.Public().VerifySeed(manifest, bad); err == nil {
				t.Errorf("the proof %x holds", bad)
			}
		}
	}
}

var records = [][]byte{[]byte("a"), []byte("b"), []byte("c")}

func TestACheckpointHoldsTheRFC6962RootOfItsRecords(t *testing.T) {
	hash := func(prefix byte, parts ...[]byte) []byte {
		sum := sha256.Sum256(append([]byte{prefix}, slices.Concat(parts...)...))
		return sum[:]
	}
	root := hash(1, hash(1, hash(0, records[0]), hash(0, records[1])), hash(0, records[2]))
	want := "capline transcript v1 " + ident.Job{1}.String() + "\n3\n" + base64.StdEncoding.EncodeToString(root) + "\n\n— capline "
	if note := must(NewSigner([32]byte{1}).Checkpoint(ident.Job{1}, records)); !strings.HasPrefix(string(note), want) {
		t.Fatalf("the checkpoint is\n%s", note)
	}
}

func TestACheckpointAllowsOnlyHistoriesThatCarryOnFromIt(t *testing.T) {
	signer, job := NewSigner([32]byte{1}), ident.Job{1}
	for n := range len(records) + 1 {
		if size, err := signer.Public().VerifyCheckpoint(must(signer.Checkpoint(job, records[:n])), job, records); size != n || err != nil {
			t.Errorf("a checkpoint of %d records covers %d, %v", n, size, err)
		}
	}
	note := must(signer.Checkpoint(job, records[:2]))
	for _, other := range [][][]byte{records[:1], records[1:], {records[1], records[0]}, {[]byte("ab"), nil}} {
		if _, err := signer.Public().VerifyCheckpoint(note, job, other); !errors.Is(err, ErrContradicted) {
			t.Errorf("the records %q give %v", other, err)
		}
	}
	_, ofOtherJob := signer.Public().VerifyCheckpoint(note, ident.Job{2}, records)
	_, ofOtherKey := NewSigner([32]byte{2}).Public().VerifyCheckpoint(note, job, records)
	for _, err := range []error{ofOtherJob, ofOtherKey} {
		if err == nil || errors.Is(err, ErrContradicted) {
			t.Errorf("a stranger's checkpoint must be refused without accusing the ledger, and gives %v", err)
		}
	}
}

func FuzzVerify(f *testing.F) {
	signer, job, manifest := NewSigner([32]byte{1}), ident.Job{1}, ident.Hash{7}
	seed, proof := signer.Seed(manifest)
	f.Add(must(signer.Checkpoint(job, records)), proof, signer.Public().Checkpoint)
	f.Fuzz(func(t *testing.T, note, proof []byte, key string) {
		public := Public{VRF: signer.Public().VRF, Checkpoint: key}
		if size, err := public.VerifyCheckpoint(note, job, records); err == nil && size != len(records) {
			t.Errorf("%q passes for a checkpoint", note)
		}
		if found, err := public.VerifySeed(manifest, proof); err == nil && found != seed {
			t.Errorf("%x proves a second seed", proof)
		}
	})
}
