package s3front

import (
	"encoding/xml"
	"net/http"
	"slices"
	"strings"
)

// Every listing is answered in one page.

type entry struct {
	Key       string
	Size      int64  `xml:",omitempty"`
	ETag      string `xml:",omitempty"`
	VersionID string `xml:"VersionId,omitempty"`
	UploadID  string `xml:"UploadId,omitempty"`
	IsLatest  bool   `xml:",omitempty"`
}

func (s *Store) present(prefix string) (entries []entry) {
	first, _ := slices.BinarySearch(s.keys, prefix)
	for _, key := range s.keys[first:] {
		if !strings.HasPrefix(key, prefix) {
			break
		}
		o := s.objects[key]
		entries = append(entries, entry{Key: key, Size: o.size, ETag: o.etag(), VersionID: o.name, IsLatest: true})
	}
	return entries
}

func (s *Store) list(w http.ResponseWriter, prefix string) error {
	var page struct {
		XMLName  xml.Name `xml:"ListBucketResult"`
		Contents []entry
	}
	s.mu.Lock()
	page.Contents = s.present(prefix)
	s.mu.Unlock()
	return xml.NewEncoder(w).Encode(page)
}

func (s *Store) listVersions(w http.ResponseWriter, prefix string) error {
	var page struct {
		XMLName xml.Name `xml:"ListVersionsResult"`
		Version []entry
	}
	s.mu.Lock()
	page.Version = s.present(prefix)
	for id, key := range s.replaced {
		if strings.HasPrefix(key, prefix) {
			page.Version = append(page.Version, entry{Key: key, VersionID: id})
		}
	}
	s.mu.Unlock()
	return xml.NewEncoder(w).Encode(page)
}

func (s *Store) listUploads(w http.ResponseWriter, prefix string) error {
	var page struct {
		XMLName xml.Name `xml:"ListMultipartUploadsResult"`
		Upload  []entry
	}
	s.mu.Lock()
	for id, u := range s.uploads {
		if strings.HasPrefix(u.key, prefix) {
			page.Upload = append(page.Upload, entry{Key: u.key, UploadID: id})
		}
	}
	s.mu.Unlock()
	return xml.NewEncoder(w).Encode(page)
}
