package sandbox

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"
)

// machineCode is the content of wazero's cache for one module, by file name. wazero takes compiled code only from a
// folder, so there is one while a process starts. Without it, as on a full disk, each process compiles for itself.
type machineCode map[string][]byte

const codePrefix = "capline-code-"

var swept sync.Once

// sweepCode removes the folders of programs that were killed while a process started. A young one may be a running program's.
func sweepCode() {
	entries, _ := os.ReadDir(os.TempDir())
	for _, entry := range entries {
		if !entry.IsDir() || !strings.HasPrefix(entry.Name(), codePrefix) {
			continue
		}
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > 24*time.Hour {
			_ = os.RemoveAll(filepath.Join(os.TempDir(), entry.Name())) // It may be another user's.
		}
	}
}

// layOut writes the code to a new private folder, whose name is empty if that fails.
func (code machineCode) layOut() (dir string, remove func()) {
	swept.Do(sweepCode)
	dir, err := os.MkdirTemp("", codePrefix)
	if err != nil {
		return "", func() {}
	}
	remove = func() { _ = os.RemoveAll(dir) } // What stays is in the system's temporary folder, and has no document.
	for name, content := range code {
		path := filepath.Join(dir, name)
		if os.MkdirAll(filepath.Dir(path), 0o700) != nil || os.WriteFile(path, content, 0o600) != nil {
			return "", remove
		}
	}
	return dir, remove
}

func readMachineCode(dir string) machineCode {
	code := machineCode{}
	if dir == "" {
		return code
	}
	folder := os.DirFS(dir)
	names, _ := fs.Glob(folder, "*/*") // The pattern is well formed.
	for _, name := range names {
		if content, err := fs.ReadFile(folder, name); err == nil {
			code[name] = content
		}
	}
	return code
}

func (code machineCode) size() (bytes int64) {
	for _, content := range code {
		bytes += int64(len(content))
	}
	return bytes
}
