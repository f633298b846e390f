package s3front

import (
	"encoding/xml"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"slices"
	"strconv"
)

// An upload has its parts by number.
type upload struct {
	key   string
	parts map[int]object
}

// serveUpload answers the requests by which a large object arrives in parts.
func (s *Store) serveUpload(w http.ResponseWriter, r *http.Request, key string) error {
	id := r.URL.Query().Get("uploadId")
	switch {
	case r.Method == http.MethodPost && id == "":
		return s.beginUpload(w, key)
	case r.Method == http.MethodPut:
		return s.putPart(w, r, id)
	}
	s.mu.Lock()
	ended, exists := s.uploads[id]
	delete(s.uploads, id)
	s.mu.Unlock()
	if !exists {
		return errNoUpload
	}
	defer func() {
		for _, part := range ended.parts {
			s.discard(part)
		}
	}()
	if r.Method == http.MethodDelete {
		w.WriteHeader(http.StatusNoContent)
		return nil
	}
	return s.completeUpload(w, r, key, ended.parts)
}

func (s *Store) beginUpload(w http.ResponseWriter, key string) error {
	id := fmt.Sprint(s.serial.Add(1))
	s.mu.Lock()
	s.uploads[id] = upload{key, map[int]object{}}
	s.mu.Unlock()
	return xml.NewEncoder(w).Encode(struct {
		XMLName  xml.Name `xml:"InitiateMultipartUploadResult"`
		UploadID string   `xml:"UploadId"`
	}{UploadID: id})
}

func (s *Store) putPart(w http.ResponseWriter, r *http.Request, id string) error {
	number, err := strconv.Atoi(r.URL.Query().Get("partNumber"))
	if err != nil {
		return err
	}
	part, err := s.write(content(r))
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	parts := s.uploads[id].parts
	if parts == nil {
		s.discard(part)
		return errNoUpload
	}
	s.discard(parts[number])
	parts[number] = part
	w.Header().Set("ETag", part.etag())
	return nil
}

func (s *Store) completeUpload(w http.ResponseWriter, r *http.Request, key string, parts map[int]object) error {
	var files []io.Reader
	for _, number := range slices.Sorted(maps.Keys(parts)) {
		file, err := os.Open(s.path(parts[number]))
		if err != nil {
			return err
		}
		defer func() { _ = file.Close() }()
		files = append(files, file)
	}
	whole, err := s.write(io.MultiReader(files...))
	if err != nil {
		return err
	}
	if err := s.commit(r, key, whole); err != nil {
		return err
	}
	return xml.NewEncoder(w).Encode(struct {
		XMLName           xml.Name `xml:"CompleteMultipartUploadResult"`
		Bucket, Key, ETag string
	}{Bucket: bucket, Key: key, ETag: whole.etag()})
}
