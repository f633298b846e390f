package release

import (
	"archive/zip"
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"capline/internal/base/must"
)

const windowsArchive = "capline-volunteer-v2.0.0-windows-amd64.zip"

// signedByOpenSSH returns a release with one archive, and its key's files.
func signedByOpenSSH(t *testing.T, kind string, signFlags ...string) (s Signed, archive, public, private []byte) {
	if _, err := exec.LookPath("ssh-keygen"); err != nil && os.Getenv("CAPLINE_REQUIRE_TOOLS") == "" {
		t.Skip(err)
	}
	var packed bytes.Buffer
	files := zip.NewWriter(&packed)
	must.Get(io.WriteString(must.Get(files.Create(strings.TrimSuffix(windowsArchive, ".zip")+"/capline.exe")), "the program"))
	must.Get(0, files.Close())
	s.Note = []byte(`{"version": "v2.0.0", "date": 2000, "later": true}`)
	s.Sums = fmt.Appendf(nil, "%x  %s\n%x *%s\n", sha256.Sum256(s.Note), NoteFile, sha256.Sum256(packed.Bytes()), windowsArchive)
	key := filepath.Join(t.TempDir(), "key")
	must.Get(exec.CommandContext(t.Context(), "ssh-keygen", "-q", "-t", kind, "-N", "", "-f", key).Output())
	sign := exec.CommandContext(t.Context(), "ssh-keygen", append([]string{"-Y", "sign", "-f", key}, signFlags...)...)
	sign.Stdin = bytes.NewReader(s.Sums)
	s.Signature = must.Get(sign.Output())
	return s, packed.Bytes(), must.Get(os.ReadFile(key + ".pub")), must.Get(os.ReadFile(key))
}

func TestWhatOpenSSHSignsIsAcceptedUnderItsKeyAlone(t *testing.T) {
	var earlier Key
	for _, kind := range []string{"ed25519", "ecdsa", "rsa"} {
		s, archive, public, _ := signedByOpenSSH(t, kind, "-n", namespace)
		key := must.Get(ParseKey(public))
		r, err := s.Verify(key)
		if err != nil || r.Note != (Note{"v2.0.0", 2000}) {
			t.Fatalf("with %s: %+v, %v", kind, r, err)
		}
		if program := must.Get(io.ReadAll(must.Get(r.Program(r.ArchiveFor("windows", "amd64"), archive)))); string(program) != "the program" {
			t.Errorf("the archive has %q", program)
		}
		if _, err := r.Program(windowsArchive, append(archive, 0)); err == nil {
			t.Error("a longer archive is accepted")
		}
		if _, err := s.Verify(earlier); !errors.Is(err, ErrOtherKey) {
			t.Errorf("another key gives %v", err)
		}
		earlier = key
	}
	s, _, public, _ := signedByOpenSSH(t, "ed25519", "-n", "git")
	if _, err := s.Verify(must.Get(ParseKey(public))); err == nil {
		t.Error("a signature for another purpose is accepted")
	}
}

func TestNoDamageChangesWhatIsAccepted(t *testing.T) {
	sound, _, public, _ := signedByOpenSSH(t, "ed25519", "-n", namespace)
	key, dice := must.Get(ParseKey(public)), rand.New(rand.NewPCG(1, 2))
	for range 600 {
		s := Signed{slices.Clone(sound.Sums), slices.Clone(sound.Signature), slices.Clone(sound.Note)}
		part := []*[]byte{&s.Sums, &s.Signature, &s.Note}[dice.IntN(3)]
		if at := dice.IntN(len(*part)); dice.IntN(4) == 0 {
			*part = (*part)[:at]
		} else {
			(*part)[at] ^= 1 << dice.IntN(8)
		}
		if _, err := s.Verify(key); err == nil && part != &s.Signature { // That has bytes which say nothing.
			t.Fatalf("%q is accepted", *part)
		}
	}
}

func TestAKeyIsReadAsPeopleSaveIt(t *testing.T) {
	_, _, public, private := signedByOpenSSH(t, "ed25519", "-n", namespace)
	line := strings.TrimSpace(string(public))
	for _, saved := range []string{line, "\ufeff" + line + "\r\n", "# from the operator\n\n  " + line + "\n\n"} {
		if key, err := ParseKey([]byte(saved)); err != nil || !strings.HasPrefix(line, string(key)+" ") {
			t.Errorf("%q gives %q, %v", saved, key, err)
		}
	}
	for saved, words := range map[string]string{string(private): "private key", line + "\n" + line: "several", "": "no public key", line[:40]: "no public key"} {
		if _, err := ParseKey([]byte(saved)); err == nil || !strings.Contains(err.Error(), words) {
			t.Errorf("%.40q gives %v", saved, err)
		}
	}
}

func TestAReleaseIsOlderByItsDateOrByItsNumber(t *testing.T) {
	own := Note{"v1.2.0-3-gabcdef0", 1000}
	for other, older := range map[Note]bool{
		{"v1.3.0", 1001}: false, {"v1.2.0-4-g1234567", 1001}: false, {"1234567", 1001}: false, own: false,
		{"v1.3.0", 999}: true, {"1234567", 999}: true, {"v1.1.9", 1001}: true,
	} {
		if other.Before(own) != older {
			t.Errorf("%s is older: %v", other, !older)
		}
	}
}
