package s3front

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httputil"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
)

// An object is a file that never changes. Its name is its ETag.
type object struct {
	name    string
	size    int64
	written time.Time
}

func (o object) etag() string { return strconv.Quote(o.name) }

func (s *Store) identify(w http.ResponseWriter, o object) {
	w.Header().Set("ETag", o.etag())
	if s.rules.Load().ObjectLock {
		w.Header().Set("X-Amz-Version-Id", o.name)
	}
}

// OldVersions counts the versions that have been replaced, and not deleted: of the keys with a prefix, and of all others.
func (s *Store) OldVersions(prefix string) (under, others int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, key := range s.replaced {
		if strings.HasPrefix(key, prefix) {
			under++
		}
	}
	return under, len(s.replaced) - under
}

func (s *Store) path(o object) string { return filepath.Join(s.options.Dir, o.name) }

// discard frees an object's space. One that stays goes with the folder.
func (s *Store) discard(o object) {
	if o.name != "" {
		_ = os.Remove(s.path(o))
	}
}

func (s *Store) write(content io.Reader) (object, error) {
	o := object{name: fmt.Sprintf("%032x", s.serial.Add(1)), written: time.Now()}
	file, err := os.Create(s.path(o))
	if err != nil {
		return o, err
	}
	o.size, err = io.Copy(file, content)
	if err = errors.Join(err, file.Close()); err != nil {
		s.discard(o)
	}
	return o, err
}

// content strips the signatures that a client puts between a body's chunks.
func content(r *http.Request) io.Reader {
	if strings.HasPrefix(r.Header.Get("X-Amz-Content-Sha256"), "STREAMING-") {
		return httputil.NewChunkedReader(r.Body)
	}
	return r.Body
}

func (s *Store) put(w http.ResponseWriter, r *http.Request, key string) error {
	o, err := s.write(content(r))
	if err != nil {
		return err
	}
	s.identify(w, o)
	return s.commit(r, key, o)
}

// commit names an object, if the request's conditions hold.
func (s *Store) commit(r *http.Request, key string, o object) error {
	if !s.options.Counted(key) {
		s.writes.Add(1)
	}
	unwanted := o
	defer func() { s.discard(unwanted) }()
	s.mu.Lock()
	defer s.mu.Unlock()
	old, exists := s.objects[key]
	switch match := strings.Trim(r.Header.Get("If-Match"), `"`); {
	case match != "" && !exists:
		return errNoKey
	case match != "" && match != "*" && match != old.name, exists && r.Header.Get("If-None-Match") != "":
		return errCondition
	}
	if i, listed := slices.BinarySearch(s.keys, key); !listed {
		s.keys = slices.Insert(s.keys, i, key)
	}
	s.objects[key], unwanted = o, old
	if exists && s.rules.Load().ObjectLock {
		s.replaced[old.name] = key
	}
	return nil
}

func (s *Store) open(key string) (object, *os.File, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	o, exists := s.objects[key]
	if !exists {
		return o, nil, errNoKey
	}
	file, err := os.Open(s.path(o))
	return o, file, err
}

func (s *Store) get(w http.ResponseWriter, r *http.Request, key string) error {
	counted := s.options.Counted(key)
	if counted {
		s.reads.Add(1)
	}
	o, file, err := s.open(key)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	status, first, last := http.StatusOK, int64(0), o.size-1
	if given, _ := fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &first, &last); given > 0 {
		if status, last = http.StatusPartialContent, min(last, o.size-1); first < 0 || first > last {
			return errRange
		}
		w.Header().Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", first, last, o.size))
	}
	if _, err := file.Seek(first, io.SeekStart); err != nil {
		return err
	}
	s.identify(w, o)
	w.Header().Set("Last-Modified", o.written.UTC().Format(http.TimeFormat))
	w.Header().Set("Content-Length", fmt.Sprint(last+1-first))
	w.WriteHeader(status)
	if r.Method == http.MethodHead {
		return nil
	}
	// A client that hangs up early was still served this much.
	if sent, _ := io.CopyN(w, file, last+1-first); counted {
		s.readBytes.Add(sent)
	}
	return nil
}

func (s *Store) delete(w http.ResponseWriter, key, version string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.replaced, version)
	if old := s.objects[key]; version == "" || version == old.name {
		delete(s.objects, key)
		if i, listed := slices.BinarySearch(s.keys, key); listed {
			s.keys = slices.Delete(s.keys, i, i+1)
		}
		s.discard(old)
	}
	w.WriteHeader(http.StatusNoContent)
}
