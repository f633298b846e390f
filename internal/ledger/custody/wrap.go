package custody

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"capline/internal/base/blob"
	"capline/internal/base/erase"
	"capline/internal/base/must"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/keys"
)

// A wrapped secret is in logs, snapshots and backups, which nobody can be sure to erase. So it opens only with both the
// cluster secret and a random job key, whose one copy is in the blob store as keys/CLUSTER/INCARNATION/JOB/NAME.
// Each attempt to submit has its own NAME, so none can replace the key of the one that was bound.
//
// Its form is wrapVersion, NAME, and then the secrets under AES-GCM.
const (
	wrapVersion = 2
	nameSize    = 16
	jobKeySize  = 32
	secretSize  = len(keys.JobSecret{})
	// firstWrapSize is the size of a secret wrapped under the cluster secret alone, by a release that had no job keys.
	firstWrapSize = 12 + secretSize + 16
)

// UseStore tells the vault where job keys are. Call it once, before Wrap or Admit.
func (v *Vault) UseStore(store blob.Store) { v.store = store }

func (v *Vault) clusterKeys() string { return "keys/" + ident.Hash(v.Root()).String() + "/" }

func (v *Vault) keysOf(incarnation ident.Hash) string {
	return v.clusterKeys() + incarnation.String() + "/"
}

func (v *Vault) ownKeys() string { return v.keysOf(v.incarnation) }

func (v *Vault) jobKeyAt(id ident.Job, name []byte) string {
	return fmt.Sprintf("%s%s/%x", v.ownKeys(), id, name)
}

// Wrap stores a new job key, and returns the job's secret under it, for job.Order. A rerun gives its input's secret too.
func (v *Vault) Wrap(ctx context.Context, secret keys.JobSecret, input ...keys.JobSecret) ([]byte, error) {
	return v.WrapWithParams(ctx, nil, secret, input...)
}

// WrapWithParams is Wrap for a function that may have parameters. They follow the key in its blob, sealed as the secret is.
// So they enter no log, and are destroyed with it.
func (v *Vault) WrapWithParams(ctx context.Context, params []byte, secret keys.JobSecret, input ...keys.JobSecret) ([]byte, error) {
	id, name, key := secret.ID(), make([]byte, nameSize), make([]byte, jobKeySize)
	rand.Read(name)
	rand.Read(key)
	if err := v.putKey(ctx, v.jobKeyAt(id, name), key, params); err != nil {
		return nil, fmt.Errorf("the blob store did not take the job's key: %w", err)
	}
	return v.wrap(append([]byte{wrapVersion}, name...), key, secret, input), nil
}

func (v *Vault) wrap(before, key []byte, secret keys.JobSecret, input []keys.JobSecret) []byte {
	id, plain := secret.ID(), secret[:]
	for _, more := range input {
		plain = append(plain, more[:]...)
	}
	return v.wrapper(key).Seal(before, nil, plain, id[:])
}

// mendedAt holds a job key and then the secrets under it, for a job whose own key is lost. It lies where that did, and so ends as that would.
func (v *Vault) mendedAt(id ident.Job) string { return v.ownKeys() + id.String() + "/mended" }

var errUnopened = errors.New("does not open under its key and this cluster's")

// HasLostKey reports whether Admit would fail for what the store holds, and not for want of an answer.
func (v *Vault) HasLostKey(ctx context.Context, order *job.Order) (lost bool, err error) {
	erase.After(func() {
		if _, err = v.unwrap(ctx, order); err == nil {
			_, err = v.readParams(ctx, order)
		}
	})
	if errors.Is(err, blob.ErrNotFound) || errors.Is(err, blob.ErrRange) || errors.Is(err, errUnopened) {
		return true, nil
	}
	return false, err
}

// Mend is WrapWithParams for a running job whose key the store has lost.
func (v *Vault) Mend(ctx context.Context, params []byte, secret keys.JobSecret, input ...keys.JobSecret) error {
	key := make([]byte, jobKeySize)
	rand.Read(key)
	return v.putKey(ctx, v.mendedAt(secret.ID()), v.wrap(key, key, secret, input), params)
}

func mendedSize(order *job.Order) int {
	if order.Rerun != nil {
		return jobKeySize + firstWrapSize + secretSize
	}
	return jobKeySize + firstWrapSize
}

// unwrap returns the secrets that Wrap or Mend was given, in order.
func (v *Vault) unwrap(ctx context.Context, order *job.Order) (secrets []keys.JobSecret, err error) {
	sealed := order.WrappedSecret
	if len(sealed) <= firstWrapSize || sealed[0] != wrapVersion {
		return v.openSecrets(order.ID, nil, sealed)
	}
	key, err := v.read32(ctx, v.jobKeyAt(order.ID, sealed[1:1+nameSize]))
	if err != nil {
		err = fmt.Errorf("cannot read the key of job %s from the blob store: %w", order.ID, err)
	} else if secrets, err = v.openSecrets(order.ID, key[:], sealed[1+nameSize:]); err == nil {
		return secrets, nil
	}
	mended := make([]byte, mendedSize(order))
	if unmended := v.store.ReadAt(ctx, v.mendedAt(order.ID), mended, 0); unmended != nil {
		return nil, err
	}
	return v.openSecrets(order.ID, mended[:jobKeySize], mended[jobKeySize:])
}

func (v *Vault) openSecrets(id ident.Job, key, sealed []byte) (secrets []keys.JobSecret, _ error) {
	plain, err := v.openWrapped(key, sealed, id[:])
	if err != nil {
		return nil, fmt.Errorf("the secret of job %s %w", id, errUnopened)
	}
	for secret := range slices.Chunk(plain, secretSize) {
		secrets = append(secrets, keys.JobSecret(secret))
	}
	return secrets, nil
}

func (v *Vault) read32(ctx context.Context, at string) (value [32]byte, err error) {
	err = v.store.ReadAt(ctx, at, value[:], 0)
	return value, err
}

const wrapPurpose = "job secrets"

// wrapper with no job key is the cipher of the releases that had none.
func (v *Vault) wrapper(jobKey []byte) cipher.AEAD {
	return wrapCipher(v.Derive(wrapPurpose + string(jobKey)))
}

// openWrapped reverses a wrapper's Seal, under whichever secret the cluster had then.
func (v *Vault) openWrapped(jobKey, sealed, label []byte) (plain []byte, err error) {
	for _, key := range v.deriveAll(wrapPurpose + string(jobKey)) {
		if plain, err = wrapCipher(key).Open(nil, nil, sealed, label); err == nil {
			break
		}
	}
	return plain, err
}

func wrapCipher(key [32]byte) cipher.AEAD {
	return must.Get(cipher.NewGCMWithRandomNonce(must.Get(aes.NewCipher(key[:]))))
}

// DestroyKey makes every copy of a job's wrapped secret useless. The job must never deal again.
func (v *Vault) DestroyKey(ctx context.Context, id ident.Job) error {
	return v.store.DeletePrefix(ctx, v.ownKeys()+id.String())
}

// A KeyName tells one attempt's key from the job's others.
type KeyName string

// DestroyAttempt is DestroyKey for one attempt to submit, which must never be bound.
func (v *Vault) DestroyAttempt(ctx context.Context, name KeyName) error {
	return v.store.Delete(ctx, string(name))
}

// KeyedJobs returns this incarnation's keys, by job.
func (v *Vault) KeyedJobs(ctx context.Context) (map[ident.Job][]KeyName, error) {
	keyed := map[ident.Job][]KeyName{}
	return keyed, v.eachFolder(ctx, v.ownKeys(), func(folder []byte, key string) {
		var id ident.Job
		if id.UnmarshalText(folder) == nil {
			keyed[id] = append(keyed[id], KeyName(key))
		}
	})
}
