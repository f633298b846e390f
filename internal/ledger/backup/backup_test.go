package backup

import (
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"capline/internal/ledger/custody"
	"capline/internal/proto/ident"
)

// FuzzLabel changes a backup's label, which is in the clear. No file may open under one that says anything else.
func FuzzLabel(f *testing.F) {
	dir, vault := f.TempDir(), custody.NewVault(custody.Secret{1}, ident.Hash{1})
	written, err := write(dir, vault, []ident.Shard{1, 2}, func(to folder, group ident.Shard) error {
		return to.save(group, func(w io.Writer) error {
			_, err := w.Write([]byte("state"))
			return err
		})
	})
	if err != nil {
		f.Fatal(err)
	}
	text, err := os.ReadFile(filepath.Join(dir, labelName))
	if err != nil {
		f.Fatal(err)
	}
	f.Add(text)
	f.Add(slices.Replace(slices.Clone(text), slices.Index(text, '[')+1, slices.Index(text, ']'), '0'))
	f.Fuzz(func(t *testing.T, changed []byte) {
		if err := os.WriteFile(filepath.Join(dir, labelName), changed, 0o600); err != nil {
			t.Fatal(err)
		}
		found, err := open(dir, vault)
		if err != nil {
			return
		}
		err = found.load(0, func(r io.Reader) error {
			_, err := io.ReadAll(r)
			return err
		})
		if same := found.ID == written.ID && found.Taken.Unix() == written.Taken.Unix() && slices.Equal(found.Groups, written.Groups); same != (err == nil) {
			t.Errorf("the label %+v gives %v", found.Label, err)
		}
	})
}
