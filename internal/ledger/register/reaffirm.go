package register

import (
	"context"
	"strings"
)

// Reaffirm raises the cells, if the store has taken them back, to a version that was saved and to so many owners' numbers.
// Otherwise it writes nothing.
func (r *Register) Reaffirm(ctx context.Context, saved uint64, owners uint32) error {
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	if err := r.reach(ctx, saved); err != nil {
		return err
	}
	last, _, err := r.reservation().load(ctx)
	if err == nil && last.UpTo < owners {
		_, err = r.Reserve(ctx, owners, 0)
	}
	return err
}

// Holds reports whether a key is that of a piece or an annex.
func Holds(key string) bool {
	return strings.HasPrefix(key, "register/") || strings.HasPrefix(key, "archives/owners/")
}
