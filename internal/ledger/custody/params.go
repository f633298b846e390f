package custody

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"

	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/spec"
)

const paramsLabel = "parameters"

// putKey stores a blob that begins with a job key, and ends with any parameters, sealed under that.
func (v *Vault) putKey(ctx context.Context, at string, start, params []byte) error {
	stored := start
	if len(params) > 0 {
		stored = slices.Concat(start, v.wrapper(start[:jobKeySize]).Seal(nil, nil, params, []byte(paramsLabel)))
	}
	return v.store.Put(ctx, at, bytes.NewReader(stored), int64(len(stored)))
}

// readParams returns those of a job whose secret has been unwrapped.
func (v *Vault) readParams(ctx context.Context, order *job.Order) ([]byte, error) {
	if order.Terms.Params == (ident.Hash{}) {
		return nil, nil
	}
	params, err := v.paramsIn(ctx, v.jobKeyAt(order.ID, order.WrappedSecret[1:1+nameSize]), jobKeySize)
	if err == nil {
		return params, nil
	}
	params, mendedErr := v.paramsIn(ctx, v.mendedAt(order.ID), mendedSize(order))
	if mendedErr != nil {
		return nil, fmt.Errorf("cannot read the parameters of job %s from the blob store: %w", order.ID, err)
	}
	return params, nil
}

func (v *Vault) paramsIn(ctx context.Context, at string, offset int) ([]byte, error) {
	blob, err := v.store.Get(ctx, at)
	if err != nil {
		return nil, err
	}
	defer func() { _ = blob.Close() }() // It was only read.
	stored, err := io.ReadAll(io.LimitReader(blob, 2*spec.MaxParamsBytes))
	if err != nil {
		return nil, err
	} else if len(stored) < offset {
		return nil, fmt.Errorf("what is left of them %w", errUnopened)
	}
	params, err := v.openWrapped(stored[:jobKeySize], stored[offset:], []byte(paramsLabel))
	if err != nil {
		return nil, fmt.Errorf("their blob %w", errUnopened)
	}
	return params, nil
}
