//go:build linux

package main

import (
	"bufio"
	"bytes"
	"context"
	"crypto/md5"
	"encoding/xml"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"slices"
	"sort"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// S3 is an in-memory bucket. Each server has its own port, so faults can hit one of them.
type S3 struct {
	mu sync.Mutex
	contents
	// removed has the time of the last request to delete each key.
	removed map[string]int64
	// late has, if a key's last write was carried out after its sender had had an error or had gone, when that was sent.
	late map[string]int64
	// listed has the time of the last listing of each prefix.
	listed map[string]int64
	parts  map[string]map[int][]byte
	fault  [20]atomic.Pointer[Fault]
}

// contents are a bucket's blobs, with their tags and the times of their writes.
type contents struct {
	objs map[string][]byte
	tags map[string]string
	at   map[string]int64
}

// A Fault is how the bucket treats a server's requests. The fractions are chances.
type Fault struct {
	Down, Hang          bool
	Slow                time.Duration
	Ambig, Zombie, Fail float64
}

func newS3(base, n int) *S3 {
	s := &S3{contents: contents{map[string][]byte{}, map[string]string{}, map[string]int64{}}, removed: map[string]int64{}, late: map[string]int64{}, listed: map[string]int64{}, parts: map[string]map[int][]byte{}}
	for i := range n {
		l, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", base+i))
		must(err)
		go func() {
			must(http.Serve(l, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { s.serve(i, w, r) })))
		}()
	}
	return s
}

func (s *S3) set(who int, f *Fault) {
	for i := range s.fault {
		if who < 0 || who == i {
			s.fault[i].Store(f)
		}
	}
}

func (s *S3) keys(sub string) (out []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for k := range s.objs {
		if strings.Contains(k, sub) {
			out = append(out, k)
		}
	}
	sort.Strings(out)
	return
}

// written describes the last write of each key that keys gives. It is late only if it had been given up,
// and was on its way during the last look into a folder of sub's own.
func (s *S3) written(sub string) M {
	keys, writes := s.keys(sub), M{}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, key := range keys {
		var looked int64
		for prefix, at := range s.listed {
			if strings.HasPrefix(key, prefix) && strings.Contains(prefix, sub) {
				looked = max(looked, at)
			}
		}
		sent, givenUp := s.late[key]
		writes[key] = M{"at": s.at[key], "sent": sent, "looked": looked, "late": givenUp && sent <= looked && looked <= s.at[key]}
	}
	return writes
}

func (s *S3) snapshot() contents {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.clone()
}

// revert undoes every write and deletion since a snapshot. It returns what the store had until then.
func (s *S3) revert(to contents) (dropped contents) {
	s.mu.Lock()
	defer s.mu.Unlock()
	dropped, s.contents = s.contents, to.clone()
	clear(s.parts)
	return dropped
}

func (c contents) clone() contents {
	return contents{maps.Clone(c.objs), maps.Clone(c.tags), maps.Clone(c.at)}
}

func (c contents) without(other contents) []string {
	return slices.DeleteFunc(slices.AppendSeq([]string{}, maps.Keys(c.objs)), other.has)
}

func (c contents) has(key string) bool {
	_, found := c.objs[key]
	return found
}

// touched reports whether a key has been written, or its deletion asked for, since a time.
func (s *S3) touched(key string, since int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return max(s.at[key], s.removed[key]) >= since
}

func s3err(w http.ResponseWriter, st int, code string) {
	w.Header().Set("Content-Type", "application/xml")
	w.WriteHeader(st)
	fmt.Fprintf(w, "<Error><Code>%s</Code><Message>%s</Message></Error>", code, code)
}

func readBody(r *http.Request) ([]byte, error) {
	b, err := io.ReadAll(r.Body)
	if err != nil || !strings.HasPrefix(r.Header.Get("X-Amz-Content-Sha256"), "STREAMING") {
		return b, err
	}
	var out []byte
	br := bufio.NewReader(bytes.NewReader(b))
	for {
		line, err := br.ReadString('\n')
		if err != nil {
			return nil, err
		}
		h, _, _ := strings.Cut(strings.TrimSpace(line), ";")
		n, _ := strconv.ParseInt(h, 16, 64)
		if n == 0 {
			return out, nil
		}
		c := make([]byte, n+2)
		if _, err := io.ReadFull(br, c); err != nil {
			return nil, err
		}
		out = append(out, c[:n]...)
	}
}

type sink struct{ h http.Header }

func (s sink) Header() http.Header { return s.h }

func (s sink) Write(b []byte) (int, error) { return len(b), nil }

func (s sink) WriteHeader(int) {}

// sentKey is where a request's context has the time at which it came.
type sentKey struct{}

func (s *S3) serve(who int, w http.ResponseWriter, r *http.Request) {
	r = r.WithContext(context.WithValue(r.Context(), sentKey{}, now()))
	body, err := readBody(r)
	if err != nil {
		s3err(w, 400, "IncompleteBody")
		return
	}
	key := strings.TrimPrefix(strings.TrimPrefix(r.URL.Path, "/bkt"), "/")
	write := r.Method == "PUT" || r.Method == "DELETE" || r.Method == "POST"
	mode := ""
	f := s.fault[who].Load()
	for f != nil && f.Hang { // held, and applied once the store is back even if the caller has gone
		time.Sleep(20 * time.Millisecond)
		f = s.fault[who].Load()
	}
	if f != nil {
		if f.Slow > 0 {
			time.Sleep(upTo(f.Slow))
		}
		switch x := dice.Float64(); {
		case f.Down || x < f.Fail:
			mode = "fail"
		case write && dice.Float64() < f.Ambig:
			mode = "ambiguous"
		case write && dice.Float64() < f.Zombie:
			mode = "zombie"
		}
	}
	switch mode {
	case "fail":
		s3err(w, 503, "ServiceUnavailable")
	case "ambiguous":
		s.apply(sink{http.Header{}}, r, key, body)
		if dice.IntN(2) == 0 {
			panic(http.ErrAbortHandler)
		}
		s3err(w, 500, "InternalError")
	case "zombie": // the error comes first, and the write lands later
		go func() { time.Sleep(upTo(4 * time.Second)); s.apply(sink{http.Header{}}, r, key, body) }()
		s3err(w, 500, "InternalError")
	default:
		if f != nil && f.Slow > 0 {
			w = &lateWriter{w, upTo(f.Slow)}
		}
		s.apply(w, r, key, body)
	}
}

type lateWriter struct {
	http.ResponseWriter
	d time.Duration
}

func (l *lateWriter) WriteHeader(c int) { time.Sleep(l.d); l.ResponseWriter.WriteHeader(c) }

func (s *S3) apply(w http.ResponseWriter, r *http.Request, key string, body []byte) {
	st, out, code := s.do(w.Header(), r, key, body)
	if code != "" {
		s3err(w, st, code)
		return
	}
	if r.Method != "HEAD" {
		w.Header().Set("Content-Length", strconv.Itoa(len(out)))
	}
	w.WriteHeader(st)
	_, _ = w.Write(out)
}

func (s *S3) write(r *http.Request, key string, body []byte, tag string) {
	s.objs[key], s.tags[key], s.at[key] = body, tag, now()
	delete(s.late, key)
	if r.Context().Err() != nil {
		s.late[key] = r.Context().Value(sentKey{}).(int64)
	}
}

func (s *S3) do(h http.Header, r *http.Request, key string, body []byte) (int, []byte, string) {
	q := r.URL.Query()
	tag := fmt.Sprintf(`"%x"`, md5.Sum(body))
	s.mu.Lock()
	defer s.mu.Unlock()
	old, exists := s.objs[key]
	switch {
	case key == "" && q.Has("location"):
		return 200, []byte(`<LocationConstraint>us-east-1</LocationConstraint>`), ""
	case key == "" && q.Has("versioning"):
		return 200, []byte(`<VersioningConfiguration/>`), ""
	case key == "" && r.Method == "HEAD":
		return 200, nil, ""
	case key == "" && r.Method == "GET" && q.Has("uploads"):
		b := bytes.NewBufferString("<ListMultipartUploadsResult><Bucket>bkt</Bucket><IsTruncated>false</IsTruncated>")
		for id := range s.parts {
			if k, _, _ := strings.Cut(id, "@"); strings.HasPrefix(k, q.Get("prefix")) {
				fmt.Fprintf(b, "<Upload><Key>%s</Key><UploadId>%s</UploadId></Upload>", k, id)
			}
		}
		return 200, append(b.Bytes(), "</ListMultipartUploadsResult>"...), ""
	case key == "" && r.Method == "GET":
		root, item, more := "ListBucketResult", "Contents", ""
		if q.Has("versions") { // A bucket that keeps none lists each blob as its one version.
			root, item, more = "ListVersionsResult", "Version", "<VersionId>null</VersionId><IsLatest>true</IsLatest>"
		}
		s.listed[q.Get("prefix")] = now()
		var ks []string
		for k := range s.objs {
			if strings.HasPrefix(k, q.Get("prefix")) {
				ks = append(ks, k)
			}
		}
		sort.Strings(ks)
		b := bytes.NewBufferString("<" + root + "><Name>bkt</Name><IsTruncated>false</IsTruncated>")
		for _, k := range ks {
			b.WriteString("<" + item + "><Key>")
			must(xml.EscapeText(b, []byte(k)))
			fmt.Fprintf(b, "</Key>"+more+"<Size>%d</Size><LastModified>%s</LastModified></"+item+">", len(s.objs[k]), t0.Add(time.Duration(s.at[k])*time.Microsecond).UTC().Format("2006-01-02T15:04:05.000Z"))
		}
		b.WriteString("</" + root + ">")
		return 200, b.Bytes(), ""
	case r.Method == "POST" && q.Has("uploads"):
		id := fmt.Sprint(key, "@", dice.Uint64())
		s.parts[id] = map[int][]byte{}
		return 200, fmt.Appendf(nil, "<InitiateMultipartUploadResult><Bucket>bkt</Bucket><Key>%s</Key><UploadId>%s</UploadId></InitiateMultipartUploadResult>", key, id), ""
	case q.Has("uploadId"):
		p := s.parts[q.Get("uploadId")]
		if p == nil {
			return 404, nil, "NoSuchUpload"
		}
		switch r.Method {
		case "PUT":
			n, _ := strconv.Atoi(q.Get("partNumber"))
			p[n] = body
			h.Set("ETag", tag)
			return 200, nil, ""
		case "DELETE":
			delete(s.parts, q.Get("uploadId"))
			return 204, nil, ""
		}
		var all []byte
		for i := 1; i <= len(p); i++ {
			all = append(all, p[i]...)
		}
		delete(s.parts, q.Get("uploadId"))
		s.write(r, key, all, fmt.Sprintf(`"%x"`, md5.Sum(all)))
		return 200, fmt.Appendf(nil, "<CompleteMultipartUploadResult><Bucket>bkt</Bucket><Key>%s</Key><ETag>%s</ETag></CompleteMultipartUploadResult>", key, s.tags[key]), ""
	case r.Method == "PUT":
		if r.Header.Get("If-None-Match") != "" && exists {
			return 412, nil, "PreconditionFailed"
		}
		if m := r.Header.Get("If-Match"); m != "" {
			if !exists {
				return 404, nil, "NoSuchKey"
			} else if strings.Trim(m, `"`) != strings.Trim(s.tags[key], `"`) {
				return 412, nil, "PreconditionFailed"
			}
		}
		s.write(r, key, body, tag)
		h.Set("ETag", tag)
		return 200, nil, ""
	case r.Method == "DELETE":
		delete(s.objs, key)
		s.removed[key] = now()
		return 204, nil, ""
	case !exists:
		return 404, nil, "NoSuchKey"
	}
	h.Set("ETag", s.tags[key])
	h.Set("Last-Modified", t0.Add(time.Duration(s.at[key])*time.Microsecond).UTC().Format(http.TimeFormat))
	if r.Method == "HEAD" {
		h.Set("Content-Length", strconv.Itoa(len(old)))
		return 200, nil, ""
	}
	var a, b int
	if n, _ := fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &a, &b); n == 2 {
		if a >= len(old) {
			return 416, nil, "InvalidRange"
		}
		b = min(b, len(old)-1)
		h.Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", a, b, len(old)))
		return 206, old[a : b+1], ""
	}
	return 200, old, ""
}
