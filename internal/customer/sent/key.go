package sent

import (
	"context"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/gofrs/flock"

	"capline/internal/base/must"
	"capline/internal/base/safefile"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

// ErrNoKey refuses whoever has the customer's token, and not its key.
var ErrNoKey = api.Errorf(api.Refused, "someone else has submitted for this customer, and this login lacks the key to their record of the documents that were sent. "+
	"Without it an owner could be given a further share of those. Ask them for the login that `capline login --share` prints, and give it to `capline login`")

// A Keyring is the key that one client has, or would give an account that has none. It is safe for concurrent use.
type Keyring struct {
	key atomic.Pointer[api.Secret]
	// largeLists is shared by the client's books, as its link is.
	largeLists *flow
}

// NewKeyring takes the key that came with a token, which may be zero.
func NewKeyring(key api.Secret) *Keyring {
	if key == (api.Secret{}) {
		key = api.NewSecret()
	}
	k := &Keyring{largeLists: newFlow()}
	k.key.Store(&key)
	return k
}

func derive(key api.Secret, purpose string) api.Secret {
	return api.Secret(must.Get(hkdf.Expand(sha256.New, key[:], "capline sent "+purpose, sha256.Size)))
}

// PublicOf returns the half of a key that the cluster has.
func PublicOf(key api.Secret) ident.Hash { return api.EnvelopePublic(privateOf(key)) }

func (b *Book) fingerprintKey() api.Secret { return derive(b.key, "fingerprints") }

// Key returns the account's key, or ErrNoKey.
func (b *Book) Key() (api.Secret, error) {
	if b.key == (api.Secret{}) {
		return b.key, ErrNoKey
	}
	return b.key, nil
}

// keyPath goes by the account and not its token, so that a token that is reissued keeps the key.
func (b *Book) keyPath() string { return filepath.Join(b.dir, keysDir, b.index.Account.String()) }

// findKey leaves the account's key, if either has it, in both the folder and the keyring.
func (b *Book) findKey() error {
	if err := b.excuseNewcomer(); err != nil || b.index.Key == (ident.Hash{}) {
		return err
	}
	saved, err := readKey(b.keyPath())
	switch held := *b.keys.key.Load(); {
	case err == nil && PublicOf(saved) == b.index.Key:
		b.key = saved
		b.keys.key.Store(&saved)
	case PublicOf(held) == b.index.Key:
		b.key = held
		return safefile.Write(b.keyPath(), held[:])
	case api.CodeOf(err) != api.Damaged:
		return err
	}
	return nil
}

// EnsureKey gives the account a key if it has none. Of all who try at once, one ends up with it.
func (b *Book) EnsureKey(ctx context.Context) error {
	if b.index.Key != (ident.Hash{}) {
		return nil
	}
	// It is on disk before the cluster hears of it, so that no crash leaves an account whose key nobody has.
	key, err := b.ensureKeyFile(ctx, b.keyPath(), *b.keys.key.Load())
	if err == nil {
		b.index.Key, err = api.SetListKey.Call(ctx, b.caller, PublicOf(key))
	}
	if err != nil {
		return err
	}
	err = b.findKey()
	b.MadeKey = b.key == key
	return err
}

// ensureKeyFile returns the key in a file, which is fresh if there was none.
func (b *Book) ensureKeyFile(ctx context.Context, path string, fresh api.Secret) (api.Secret, error) {
	if err := safefile.MkdirAll(b.dir); err != nil {
		return fresh, err
	}
	lock := flock.New(filepath.Join(b.dir, lockFile))
	if _, err := lock.TryLockContext(ctx, 5*time.Millisecond); err != nil {
		return fresh, err
	}
	defer func() { _ = lock.Close() }() // Exiting drops the lock too.
	if saved, err := readKey(path); err != nil || saved != (api.Secret{}) {
		return saved, err
	}
	return fresh, safefile.Write(path, fresh[:])
}

// readKey returns zero if there is no such file.
func readKey(path string) (key api.Secret, _ error) {
	data, err := os.ReadFile(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return key, nil
	case err != nil:
		return key, err
	case len(data) != len(key):
		return key, damaged(path)
	}
	return api.Secret(data), nil
}
