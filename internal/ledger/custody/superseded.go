package custody

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"slices"
	"strings"

	"capline/internal/base/blob"
	"capline/internal/proto/ident"
)

// A restore ends the jobs of the incarnations before it, so their keys must go. But a restore may be only a rehearsal,
// beside a cluster that runs on. So an incarnation that has keys keeps rewriting a pulse among them.
const pulseName = "pulse"

// Pulse shows that this incarnation still needs its keys.
func (v *Vault) Pulse(ctx context.Context) error {
	var pulse ident.Hash
	rand.Read(pulse[:])
	return v.store.Put(ctx, v.ownKeys()+pulseName, bytes.NewReader(pulse[:]), int64(len(pulse)))
}

// PulseOf returns an incarnation's last pulse, which is zero if there is none.
func (v *Vault) PulseOf(ctx context.Context, incarnation ident.Hash) (ident.Hash, error) {
	pulse, err := v.read32(ctx, v.keysOf(incarnation)+pulseName)
	if errors.Is(err, blob.ErrNotFound) {
		err = nil
	}
	return pulse, err
}

// OtherIncarnations lists the cluster's other incarnations that have keys.
func (v *Vault) OtherIncarnations(ctx context.Context) ([]ident.Hash, error) {
	others := map[ident.Hash]bool{}
	err := v.eachFolder(ctx, v.clusterKeys(), func(name []byte, _ string) {
		var incarnation ident.Hash
		if incarnation.UnmarshalText(name) == nil && incarnation != v.incarnation {
			others[incarnation] = true
		}
	})
	return slices.Collect(maps.Keys(others)), err
}

// DestroyKeysOf destroys every key of an incarnation.
func (v *Vault) DestroyKeysOf(ctx context.Context, incarnation ident.Hash) error {
	return v.store.DeletePrefix(ctx, v.keysOf(incarnation))
}

// eachFolder gives visit the segment after prefix of each blob's key, and the whole key.
func (v *Vault) eachFolder(ctx context.Context, prefix string, visit func(name []byte, key string)) error {
	for info, err := range v.store.List(ctx, prefix) {
		if err != nil {
			return err
		}
		name, _, _ := strings.Cut(strings.TrimPrefix(info.Key, prefix), "/")
		visit([]byte(name), info.Key)
	}
	return nil
}
