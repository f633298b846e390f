package escrow

import (
	"archive/tar"
	"errors"
	"io"
	"os"
	"path/filepath"
)

// WriteTar writes a folder's sound copies of the blobs that are wanted, but for those whose files are named in had.
// It passes over any that is dropped meanwhile.
func WriteTar(w io.Writer, dir string, had map[string]bool, wanted func(key string) bool) error {
	files := tar.NewWriter(w)
	for _, path := range SoundFiles(dir) {
		if l, err := readLabel(path); err != nil || had[filepath.Base(path)] || !wanted(l.Key) {
			continue
		}
		if err := addToTar(files, path); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return files.Close()
}

func addToTar(files *tar.Writer, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	info, err := file.Stat()
	if err == nil {
		err = files.WriteHeader(&tar.Header{Name: info.Name(), Size: info.Size()})
	}
	if err == nil {
		_, err = io.Copy(files, file)
	}
	return err
}

// KeyIn returns the key of the blob that one of the SoundFiles is a copy of, or nothing if it can no longer be read.
func KeyIn(path string) string {
	l, _ := readLabel(path)
	return l.Key
}
