package sandbox

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"capline/internal/proto/ident"
)

// ErrEnginesDiffer means that a module gave one answer when compiled, and another when interpreted.
var ErrEnginesDiffer = errors.New("the function gives one answer when it is compiled, as volunteers run it, and another when it is interpreted")

// Twins are one module, compiled and interpreted. Neither shows what it prints to standard error.
type Twins struct{ compiled, interpreted *Module }

// Twins starts the module in the interpreter, which may take as long as limit.
func (m *Module) Twins(ctx context.Context, limit time.Duration) (Twins, error) {
	options := m.options
	options.Stderr = nil
	compiled := &Module{pool: m.pool, wasm: m.wasm, options: options, code: m.code, started: m.started, opening: m.opening}
	options.mustInterpret = true
	interpreted, err := m.pool.Open(ctx, m.wasm, options, limit)
	if ownFault(err) != nil && !isTooDeep(err) {
		err = fmt.Errorf("%w: only the interpreter cannot start it (%s)", ErrEnginesDiffer, err.Error())
	}
	return Twins{compiled, interpreted}, err
}

// Call is Module.Call on both. It returns an answer, or a fault of the module, only if the two agree on it.
func (t Twins) Call(ctx context.Context, job ident.Job, limit time.Duration, operation Operation, items [][]byte) ([]byte, error) {
	output, err := t.compiled.Call(ctx, job, limit, operation, items)
	if err != nil && ownFault(err) == nil {
		return nil, err
	}
	other, otherErr := t.interpreted.Call(ctx, job, limit, operation, items)
	switch {
	case isTooDeep(otherErr):
		return nil, fmt.Errorf("%w: the interpreter's stack is too small", ErrNoRoom)
	case otherErr != nil && ownFault(otherErr) == nil:
		return nil, otherErr
	case !errors.Is(otherErr, ownFault(err)) || !bytes.Equal(output, other):
		return nil, fmt.Errorf("%w, in %s", ErrEnginesDiffer, operation.name())
	}
	return output, err
}

// Retire ends their processes.
func (t Twins) Retire() {
	t.compiled.Retire()
	t.interpreted.Retire()
}

// ownFault returns the kind of a failure that owes nothing to the machine or its speed, or nil.
func ownFault(err error) error {
	kinds := []error{ErrTrap, ErrMemoryLimit, ErrOutputTooLarge, ErrBadModule}
	return at(kinds, uint64(slices.IndexFunc(kinds, func(kind error) bool { return errors.Is(err, kind) })))
}

// isTooDeep knows the one trap that a sound module may have in the interpreter alone, which allows 2,000 nested calls.
// wazero exports no value for it.
func isTooDeep(err error) bool {
	return errors.Is(err, ErrTrap) && strings.Contains(err.Error(), "wasm error: stack overflow")
}
