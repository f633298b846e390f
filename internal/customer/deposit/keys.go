package deposit

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"capline/internal/base/must"
	"capline/internal/base/safefile"
	"capline/internal/customer/sent"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

// Errors of a login that lacks the customer's present key.
var (
	ErrReplaced = api.Errorf(api.Refused, "the key to your deposited jobs has been replaced, and this login has only an earlier one. "+
		"Ask for the login that `capline login --share` now prints, and give it to `capline login`. If nobody has that, run `capline login --replace-key`")
	ErrNoKey = api.Errorf(api.Refused, "this login has no key to the jobs that are deposited in the cluster: "+
		"`capline login --share` makes one, unless a colleague's has. Then give `capline login` the login that theirs prints")
)

func derive(key api.Secret, purpose string) [32]byte {
	return [32]byte(must.Get(hkdf.Expand(sha256.New, key[:], "capline deposit "+purpose, sha256.Size)))
}

// aeadOf puts a random nonce before each message, since several profiles seal under one key.
func aeadOf(key api.Secret, purpose string) cipher.AEAD {
	derived := derive(key, purpose)
	return must.Get(cipher.NewGCMWithRandomNonce(must.Get(aes.NewCipher(derived[:]))))
}

func proofOf(key api.Secret) ident.Hash { return derive(key, "proof") }
func nameOf(key api.Secret) ident.Hash  { return api.DepositKeyName(proofOf(key)) }

// A ring is a customer's present key, and then the earlier ones from the latest.
// The cluster has those under the present one, so a replacement is whole with its first write.
type ring []api.Secret

func (r ring) ref(id ident.Job) api.DepositRef { return api.DepositRef{Job: id, Proof: proofOf(r[0])} }

func (r ring) offer(number uint32) api.DepositKey {
	var earlier []byte
	for _, key := range r[1:] {
		earlier = append(earlier, key[:]...)
	}
	return api.DepositKey{Number: number, Name: nameOf(r[0]), Earlier: aeadOf(r[0], "earlier keys").Seal(nil, nil, earlier, nil)}
}

// ringOf passes over earlier keys that are damaged. Only a replacement that was interrupted has left anything under them.
func ringOf(present api.Secret, shown api.DepositKey) ring {
	r := ring{present}
	earlier, _ := aeadOf(present, "earlier keys").Open(nil, nil, shown.Earlier, nil)
	for key := range slices.Chunk(earlier, len(present)) {
		r = append(r, api.Secret(key))
	}
	return r
}

func (r ring) wrap(id ident.Job, jobKey api.Secret) []byte {
	return aeadOf(r[0], "wraps").Seal(nil, nil, jobKey[:], id[:])
}

// unwrap returns a job's key from its latest wrap that opens, or zero.
func (r ring) unwrap(id ident.Job, wraps map[ident.Hash][]byte) (jobKey api.Secret) {
	for _, key := range r {
		if opened, err := aeadOf(key, "wraps").Open(nil, nil, wraps[nameOf(key)], id[:]); err == nil {
			copy(jobKey[:], opened)
			break
		}
	}
	return jobKey
}

// keysDir has a folder for each account, which outlasts its tokens. There each key is a file, named by nameOf and its standing.
const keysDir = "deposit-keys"

// A standing is the extension of a key's file.
type standing string

const (
	// An offered key is on disk before the cluster hears of it, so that no crash leaves a key that nobody has.
	offered standing = ".offered"
	held    standing = ".held"
	// A retired key is never sealed under again, whatever the cluster says.
	retired standing = ".retired"
)

// A keybox is what one profile and one client have of an account's keys.
type keybox struct {
	dir  string
	keys map[standing][]api.Secret
}

func openKeybox(dir string) (*keybox, error) {
	box := &keybox{dir, map[standing][]api.Secret{}}
	files, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, file := range files {
		data, err := os.ReadFile(filepath.Join(dir, file.Name()))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		// One that is damaged is as good as lost, and a login gives it again.
		if s := standing(filepath.Ext(file.Name())); len(data) == len(api.Secret{}) && box.path(api.Secret(data), s) == filepath.Join(dir, file.Name()) {
			box.keys[s] = append(box.keys[s], api.Secret(data))
		}
	}
	return box, nil
}

func (b *keybox) path(key api.Secret, s standing) string {
	return filepath.Join(b.dir, nameOf(key).String()+string(s))
}

func (b *keybox) save(key api.Secret, s standing) error {
	if slices.Contains(b.keys[s], key) {
		return nil
	}
	if err := safefile.Write(b.path(key, s), key[:]); err != nil {
		return fmt.Errorf("saving the key to deposited jobs: %w", err)
	}
	b.keys[s] = append(b.keys[s], key)
	return nil
}

func (b *keybox) isRetired(key api.Secret) bool { return slices.Contains(b.keys[retired], key) }

// A view is a keybox, with what the cluster has just said of the account's key.
type view struct {
	*Bank
	box   *keybox
	shown api.DepositKey
}

func (b *Bank) look(ctx context.Context, dir string) (*view, error) {
	shown, err := api.GetDepositKey.Call(ctx, b.caller, api.None{})
	if err != nil {
		return nil, err
	}
	box, err := openKeybox(filepath.Join(dir, keysDir, shown.Account.String()))
	return &view{b, box, shown}, err
}

// own has the keys that were shared from here, or given.
func (v *view) own() []api.Secret {
	keys := slices.Clone(v.box.keys[held])
	if last := v.key.Load(); last != nil {
		keys = append(keys, *last)
	}
	// An operator could put a key of its own in a token that it reissues, but never has the key to the lists.
	if token := v.caller.Token(); token.DepositKey != (api.Secret{}) && (v.shown.ListKey == ident.Hash{} || v.shown.ListKey == sent.PublicOf(token.Key)) {
		keys = append(keys, token.DepositKey)
	}
	return keys
}

// ring returns ErrNoKey or ErrReplaced unless the present key is at hand. It gives a cluster that has lost the key's name that again.
func (v *view) ring(ctx context.Context) (ring, error) {
	usable := slices.DeleteFunc(v.own(), v.box.isRetired)
	if v.shown.Name == (ident.Hash{}) && len(usable) > 0 {
		if err := v.set(ctx, append(ring{usable[0]}, v.box.keys[retired]...)); err != nil {
			return nil, err
		}
	}
	for _, key := range slices.Concat(usable, v.box.keys[offered]) {
		if nameOf(key) != v.shown.Name || v.box.isRetired(key) {
			continue
		}
		r := ringOf(key, v.shown)
		err := v.box.save(key, held)
		for _, earlier := range r[1:] {
			err = errors.Join(err, v.box.save(earlier, retired))
		}
		v.key.Store(&key)
		return r, err
	}
	if len(v.own()) > 0 {
		return nil, ErrReplaced
	}
	return nil, ErrNoKey
}

func (v *view) set(ctx context.Context, r ring) (err error) {
	v.shown, err = api.SetDepositKey.Call(ctx, v.caller, r.offer(v.shown.Number+1))
	return err
}

// makeKey offers a new key, which another profile's may beat.
func (v *view) makeKey(ctx context.Context, earlier []api.Secret) (ring, error) {
	key := api.NewSecret()
	if err := v.box.save(key, offered); err != nil {
		return nil, err
	}
	if err := v.set(ctx, append(ring{key}, earlier...)); err != nil {
		return nil, err
	}
	return v.ring(ctx)
}

// ring makes no call in a profile that never had a key.
func (b *Bank) ring(ctx context.Context, dir string) (ring, error) {
	if _, err := os.Stat(filepath.Join(dir, keysDir)); errors.Is(err, fs.ErrNotExist) && b.key.Load() == nil && b.caller.Token().DepositKey == (api.Secret{}) {
		return nil, ErrNoKey
	}
	v, err := b.look(ctx, dir)
	if err != nil {
		return nil, err
	}
	return v.ring(ctx)
}

func lacksKey(err error) bool { return errors.Is(err, ErrNoKey) || errors.Is(err, ErrReplaced) }

// Key returns the present key, and saves it in dir if it came with the token.
func (b *Bank) Key(ctx context.Context, dir string) (api.Secret, error) {
	return present(b.ring(ctx, dir))
}

func present(r ring, err error) (api.Secret, error) {
	if err != nil {
		return api.Secret{}, err
	}
	return r[0], nil
}

// ShareKey is Key, but makes one for a customer that has none.
func (b *Bank) ShareKey(ctx context.Context, dir string) (api.Secret, error) {
	v, err := b.look(ctx, dir)
	if err != nil {
		return api.Secret{}, err
	}
	r, err := v.ring(ctx)
	if lacksKey(err) && v.shown.Number == 0 {
		r, err = v.makeKey(ctx, v.box.keys[retired])
	}
	return present(r, err)
}

// HasKey reports, with no call, whether a key of an account was shared from here, or given.
func (b *Bank) HasKey(dir string, account ident.Hash) bool {
	box, err := openKeybox(filepath.Join(dir, keysDir, account.String()))
	return err == nil && len((&view{Bank: b, box: box}).own()) > 0
}
