package sandbox

import (
	"bytes"
	"crypto/sha256"
	"encoding/gob"
	"os"
	"path/filepath"
)

// Rewriting takes two thirds of a start whose machine code is at hand. A module with a workspace has a process for each
// document of a batch, so its rewritten form is kept beside that code. The file begins with the SHA-256 of the rest.

// keptModule is what a machine needs of a rewritten module. From is the SHA-256 of the original.
type keptModule struct {
	From    [sha256.Size]byte
	Wasm    []byte
	Offsets []uint64
	Data    [][]byte
	Reactor bool
	Globals []string
}

func rewrittenPath(codeDir string) string { return filepath.Join(codeDir, "rewritten", "module") }

// readRewritten fails for a file that is missing, damaged or another module's.
func readRewritten(codeDir string, original []byte) (r rewritten, ok bool) {
	if codeDir == "" {
		return r, false
	}
	file, _ := os.ReadFile(rewrittenPath(codeDir))
	if len(file) < sha256.Size || sha256.Sum256(file[sha256.Size:]) != [sha256.Size]byte(file) {
		return r, false
	}
	var kept keptModule
	if gob.NewDecoder(bytes.NewReader(file[sha256.Size:])).Decode(&kept) != nil || kept.From != sha256.Sum256(original) {
		return r, false
	}
	r = rewritten{wasm: kept.Wasm, reactor: kept.Reactor, globals: kept.Globals}
	for i, offset := range kept.Offsets {
		r.data = append(r.data, segment{offset, kept.Data[i]})
	}
	return r, true
}

// keep writes the file. A failure, or another process that writes the same, costs at most a later start's time.
func (r rewritten) keep(codeDir string, original []byte) {
	kept := keptModule{From: sha256.Sum256(original), Wasm: r.wasm, Reactor: r.reactor, Globals: r.globals}
	for _, s := range r.data {
		kept.Offsets, kept.Data = append(kept.Offsets, s.offset), append(kept.Data, s.bytes)
	}
	var encoded bytes.Buffer
	if codeDir == "" || gob.NewEncoder(&encoded).Encode(kept) != nil || os.MkdirAll(filepath.Dir(rewrittenPath(codeDir)), 0o700) != nil {
		return
	}
	sum := sha256.Sum256(encoded.Bytes())
	_ = os.WriteFile(rewrittenPath(codeDir), append(sum[:], encoded.Bytes()...), 0o600)
}
