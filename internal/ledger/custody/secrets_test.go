package custody

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"

	"capline/internal/base/must"
	"capline/internal/proto/ident"
)

func vaultsOf(secrets ...Secret) (all []*Vault) {
	for i, secret := range secrets {
		all = append(all, NewVault(secret, ident.Hash{1}, secrets[:i]...))
	}
	return all
}

func TestAStreamOpensUnderItsOwnSecretAndLaterOnesAlone(t *testing.T) {
	const overhead = 56
	vaults, text := vaultsOf(Secret{1}, Secret{2}, Secret{3}), make([]byte, 2*archiveSegment)
	_, _ = rand.NewChaCha8([32]byte{}).Read(text)
	for _, edge := range []int{1, shortStream - overhead, archiveSegment - overhead, len(text) - 1} {
		for size := edge - 1; size <= edge+1; size++ {
			for written, writer := range vaults {
				var sealed bytes.Buffer
				w := writer.SealArchive(&sealed, "label")
				must.Get(w.Write(text[:size]))
				must.Get(0, w.Close())
				for read, reader := range vaults {
					got, err := io.ReadAll(must.Get(reader.OpenArchive(bytes.NewReader(sealed.Bytes()), "label")))
					if opens := err == nil && bytes.Equal(got, text[:size]); opens != (read >= written) {
						t.Errorf("%d bytes under secret %d give secret %d %d bytes: %v", size, written, read, len(got), err)
					}
				}
			}
		}
	}
}

func TestARotationKeepsTheNamesAndChangesEveryKey(t *testing.T) {
	vaults := vaultsOf(Secret{1}, Secret{2})
	before, after := vaults[0], vaults[1]
	if before.Root() != after.Root() || before.DeriveName("lists") != after.DeriveName("lists") {
		t.Error("a name has changed")
	}
	before.RaiseWatermark(5, 1, false)
	was, is := before.Identity(), after.Identity()
	for name, same := range map[string]bool{
		"authority": was.CA == is.CA, "envelopes": was.Envelope == is.Envelope, "attestation": was.Attest == is.Attest,
		"tickets": before.TicketKey().Equal(after.TicketKey()), "machines": before.MachineSecret(1, 1) == after.MachineSecret(1, 1),
		"stamps": before.Stamper().prove(1, 1, 1, 1) == after.Stamper().prove(1, 1, 1, 1), "watermarks": after.IsWatermark(before.Watermark()),
		"tokens": before.RotatedToken(ident.Hash{}) == after.RotatedToken(ident.Hash{}),
	} {
		if same {
			t.Errorf("the key of %s is the same", name)
		}
	}
	key := make([]byte, jobKeySize)
	if _, err := before.openWrapped(key, after.wrapper(key).Seal(nil, nil, []byte("secret"), nil), nil); err == nil {
		t.Error("the earlier secret opens a later job's")
	}
}
