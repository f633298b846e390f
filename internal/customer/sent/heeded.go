package sent

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"capline/internal/base/safefile"
)

// Lists go back with the cluster's blob store, and a colleague who is told of that may tell nobody else.
// The cluster cannot tell books apart, so each keeps, in heededDir, the last such loss that it was stopped for.
const heededDir = "heeded"

func (b *Book) heededPath() string { return filepath.Join(b.dir, heededDir, b.index.Account.String()) }

// Heeded returns that loss. A note that cannot be read counts as none, and so costs one more stop.
func (b *Book) Heeded() uint64 {
	text, _ := os.ReadFile(b.heededPath())
	loss, _ := strconv.ParseUint(string(text), 10, 64)
	return loss
}

// Heed notes that the book's user has been told of a loss.
func (b *Book) Heed(loss uint64) error {
	return safefile.Write(b.heededPath(), strconv.AppendUint(nil, loss, 10))
}

// excuseNewcomer spares a book that first gets the account's key after a loss, or no program that starts with an empty folder could submit again.
func (b *Book) excuseNewcomer() error {
	if _, err := os.Stat(b.keyPath()); b.index.Lost > 0 && errors.Is(err, fs.ErrNotExist) && b.Heeded() == 0 {
		return b.Heed(b.index.Lost)
	}
	return nil
}
