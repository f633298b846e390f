package custody

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"capline/internal/base/headway"
	"capline/internal/proto/ident"
)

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

// DestroyKeyInAll is DestroyKey for this incarnation and some others. It lists no other job's keys.
func (v *Vault) DestroyKeyInAll(ctx context.Context, id ident.Job, others []ident.Hash) (err error) {
	for _, incarnation := range append([]ident.Hash{v.incarnation}, others...) {
		err = cmp.Or(err, v.store.DeletePrefix(ctx, v.keysOf(incarnation)+id.String()))
		headway.Note(ctx)
	}
	return err
}

// eachFolder gives visit the segment after prefix of each blob's key, and the whole key.
func (v *Vault) eachFolder(ctx context.Context, prefix string, visit func(name []byte, key string)) error {
	for key, err := range v.store.Traces(ctx, prefix) {
		if err != nil {
			return err
		}
		name, _, _ := strings.Cut(strings.TrimPrefix(key, prefix), "/")
		visit([]byte(name), key)
		headway.Note(ctx)
	}
	return nil
}
