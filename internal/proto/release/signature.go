package release

import (
	"bytes"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/pem"
	"errors"
	"fmt"
	"strings"

	"golang.org/x/crypto/ssh"
)

// A signature is what `ssh-keygen -Y sign` writes, as OpenSSH's PROTOCOL.sshsig describes it.
const (
	signatureMagic = "SSHSIG"
	// namespace keeps a signature that the operator made for another purpose from counting here.
	namespace = "capline-release"
)

// ErrOtherKey refuses a release that somebody else has signed.
var ErrOtherKey = errors.New("it is not signed with your release key")

// A Key is the public half of a signing key, as a line of OpenSSH's without its comment.
type Key string

// ParseKey reads a .pub file.
func ParseKey(text []byte) (Key, error) {
	if bytes.Contains(text, []byte("PRIVATE KEY")) {
		return "", errors.New("this is a private key, which only the operator should have: give the public one, whose file ends in .pub")
	}
	public, _, _, rest, err := ssh.ParseAuthorizedKey(bytes.TrimPrefix(text, []byte("\ufeff")))
	if err != nil {
		return "", errors.New(`this is no public key of OpenSSH's, which is one line of plain text that starts with a word such as "ssh-ed25519"`)
	}
	if _, _, _, _, err := ssh.ParseAuthorizedKey(rest); err == nil {
		return "", errors.New("this has several keys: give only the one that signs releases")
	}
	return keyOf(public), nil
}

func keyOf(public ssh.PublicKey) Key {
	return Key(strings.TrimSpace(string(ssh.MarshalAuthorizedKey(public))))
}

// Fingerprint is as `ssh-keygen -l` prints it.
func (k Key) Fingerprint() string {
	public, _, _, _, err := ssh.ParseAuthorizedKey([]byte(k))
	if err != nil {
		return "none"
	}
	return ssh.FingerprintSHA256(public)
}

// signer returns the key that made a sound signature of a message.
func signer(armored, message []byte) (Key, error) {
	malformed := errors.New("its signature is malformed")
	block, _ := pem.Decode(armored)
	if block == nil || block.Type != "SSH SIGNATURE" || !bytes.HasPrefix(block.Bytes, []byte(signatureMagic)) {
		return "", malformed
	}
	var outer struct {
		Version                   uint32
		Key                       []byte
		Namespace, Reserved, Hash string
		Signature                 []byte
	}
	var signature ssh.Signature
	if ssh.Unmarshal(block.Bytes[len(signatureMagic):], &outer) != nil || outer.Version != 1 || ssh.Unmarshal(outer.Signature, &signature) != nil {
		return "", malformed
	}
	public, err := ssh.ParsePublicKey(outer.Key)
	if err != nil {
		return "", malformed
	}
	long, short := sha512.Sum512(message), sha256.Sum256(message)
	digest := map[string][]byte{"sha512": long[:], "sha256": short[:]}[outer.Hash]
	if digest == nil || signature.Format == ssh.KeyAlgoRSA { // That one hashes with SHA-1.
		return "", fmt.Errorf("its signature uses %.20q with %.20q, which is not accepted", signature.Format, outer.Hash)
	}
	signed := ssh.Marshal(struct {
		Namespace, Reserved, Hash string
		Digest                    []byte
	}{namespace, "", outer.Hash, digest})
	if public.Verify(append([]byte(signatureMagic), signed...), &signature) != nil {
		return "", errors.New("its signature does not fit its checksums, or was made for something else")
	}
	return keyOf(public), nil
}
