package sandbox

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// keptModules is how many compiled modules a cache keeps. One takes some tens of megabytes.
const keptModules = 8

// cachedCodeDir returns the folder of a cache that has a module's machine code, or is to receive it. It is empty if
// there can be none, which costs only time. wazero writes there atomically, and checks what it reads.
//
// The name covers the program too, since another build may compile the same module to other code.
func cachedCodeDir(cache string, wasm []byte) string {
	path, err := ownExecutable()
	if cache == "" || err != nil {
		return ""
	}
	program, err := os.Stat(path)
	if err != nil {
		return ""
	}
	dir := filepath.Join(cache, fmt.Sprintf("%x-%x-%x", sha256.Sum256(wasm), program.Size(), program.ModTime().UnixNano()))
	if os.MkdirAll(dir, 0o700) != nil || os.Chtimes(dir, time.Time{}, time.Now()) != nil {
		return ""
	}
	pruneCache(cache, dir)
	return dir
}

// pruneCache removes the folders that were used longest ago.
func pruneCache(cache, inUse string) {
	entries, _ := os.ReadDir(cache)
	var others []os.FileInfo
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && info.Name() != filepath.Base(inUse) {
			others = append(others, info)
		}
	}
	slices.SortFunc(others, func(a, b os.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
	for _, old := range others[min(len(others), keptModules-1):] {
		_ = os.RemoveAll(filepath.Join(cache, old.Name())) // The next command tries again.
	}
}
