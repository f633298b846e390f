package fetcher

import (
	"crypto/sha256"
	"io"
	"sync"

	"capline/internal/proto/ident"
	"capline/internal/worker/datacache"
)

// A sharedPlace takes one blob from a mirror and a placer at once. Each sends it from its start, and the placer's bytes stand.
// So the blob is right if the placer's was, and otherwise it has to be read back.
type sharedPlace struct {
	mu sync.Mutex
	to datacache.Place
	// placed is how far the placer has come.
	placed int64
}

type placersSide struct{ *sharedPlace }

func (s placersSide) Write(data []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	wrote, err := s.to.WriteAt(data, s.placed)
	s.placed += int64(wrote)
	return wrote, err
}

type mirrorsSide struct{ *sharedPlace }

func (s mirrorsSide) WriteAt(data []byte, offset int64) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if skip := max(0, s.placed-offset); skip < int64(len(data)) {
		if _, err := s.to.WriteAt(data[skip:], offset+skip); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

// isUnspoiled reports whether a blob that a mirror sent soundly is so in its place, once both have ended.
func (s *sharedPlace) isUnspoiled(length int64, hash ident.Hash) bool {
	if s.placed == 0 {
		return true
	}
	sum := sha256.New()
	_, err := io.Copy(sum, io.NewSectionReader(s.to, 0, length))
	return err == nil && ident.Hash(sum.Sum(nil)) == hash
}
