package intake

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/text/unicode/norm"
)

// spellings finds files as Windows and macOS do, where load files are made: without regard to case or Unicode form.
// It is safe for concurrent use.
type spellings struct {
	mu      sync.Mutex
	folders map[string]*foldedNames
}

// foldedNames is a folder's entries, in order of the hashes of their folded names.
type foldedNames struct {
	entries folderEntries
	index   []foldedName
}

type foldedName struct{ hash, start uint32 }

func fold(name string) string {
	return strings.ToLower(strings.ToUpper(norm.NFC.String(strings.TrimSuffix(name, "/"))))
}

func foldedHash(name string) uint32 { return uint32(xxhash.Sum64String(fold(name))) }

// respell returns the one path on disk that matches path below its root.
func (s *spellings) respell(roots []string, path string) (string, error) {
	folder, name := filepath.Dir(path), filepath.Base(path)
	if folder == path || !within(roots, folder) {
		return path, nil
	}
	folder, err := s.respell(roots, folder)
	if err != nil {
		return "", err
	}
	if _, err := os.Lstat(filepath.Join(folder, name)); err == nil {
		return filepath.Join(folder, name), nil
	}
	names, err := s.namesIn(folder)
	if err != nil {
		return "", err
	}
	switch matches := names.matching(name); len(matches) {
	case 0:
		return "", fs.ErrNotExist
	case 1:
		return filepath.Join(folder, matches[0]), nil
	default:
		return "", fmt.Errorf("%q in %s could be %q or %q: spell it as the one that is meant", name, folder, matches[0], matches[1])
	}
}

func (s *spellings) namesIn(folder string) (*foldedNames, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if names := s.folders[folder]; names != nil {
		return names, nil
	}
	entries, _, err := readFolder(context.Background(), folder)
	if err != nil {
		return nil, err
	}
	names := &foldedNames{folderEntries{names: entries.names}, make([]foldedName, len(entries.starts))}
	for i, start := range entries.starts {
		names.index[i] = foldedName{foldedHash(string(entries.name(start))), uint32(start)}
	}
	slices.SortFunc(names.index, func(a, b foldedName) int { return cmp.Compare(a.hash, b.hash) })
	if s.folders == nil {
		s.folders = map[string]*foldedNames{}
	}
	s.folders[folder] = names
	return names, nil
}

func (n *foldedNames) matching(name string) (matches []string) {
	hash := foldedHash(name)
	i, _ := slices.BinarySearchFunc(n.index, hash, func(e foldedName, hash uint32) int { return cmp.Compare(e.hash, hash) })
	for ; i < len(n.index) && n.index[i].hash == hash; i++ {
		if found := string(n.entries.name(int(n.index[i].start))); fold(found) == fold(name) {
			matches = append(matches, found)
		}
	}
	slices.Sort(matches)
	return matches
}
