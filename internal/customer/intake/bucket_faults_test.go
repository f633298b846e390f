package intake

import (
	"compress/gzip"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"capline/internal/base/blob"
	"capline/internal/base/must"
)

// mockBucket serves objects for a user with no credentials. before sees each request first, and reports whether it has answered.
func mockBucket(t *testing.T, objects files, before func(http.ResponseWriter, *http.Request) bool) (location string) {
	etag := func(key string) string { return fmt.Sprintf(`"%x"`, crc32.ChecksumIEEE([]byte(objects[key]))) }
	var turn sync.Mutex
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		turn.Lock()
		defer turn.Unlock()
		key := strings.TrimPrefix(r.URL.Path, "/bkt/")
		w.Header().Set("Last-Modified", time.Unix(1, 0).UTC().Format(http.TimeFormat))
		if w.Header().Set("ETag", etag(key)); before != nil && before(w, r) {
			return
		}
		if w.Header().Set("ETag", etag(key)); key != "" {
			http.ServeContent(w, r, "", time.Unix(1, 0), strings.NewReader(objects[key]))
			return
		}
		listing := "<ListBucketResult>"
		for _, key := range slices.Sorted(maps.Keys(objects)) {
			listing += fmt.Sprintf("<Contents><Key>%s</Key><Size>%d</Size><ETag>%s</ETag></Contents>", key, len(objects[key]), etag(key))
		}
		_, _ = fmt.Fprint(w, listing, "</ListBucketResult>")
	}))
	t.Cleanup(server.Close)
	useAWSFiles(t, files{})
	t.Setenv("AWS_ENDPOINT_URL_S3", server.URL)
	return "s3://bkt/?region=here"
}

func useAWSFiles(t *testing.T, content files) {
	folder := write(t, ".", content)
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": "", "AWS_PROFILE": "", "AWS_DEFAULT_PROFILE": "", "AWS_WEB_IDENTITY_TOKEN_FILE": "", "AWS_EC2_METADATA_DISABLED": "true",
		"AWS_CONFIG_FILE": filepath.Join(folder, "config"), "AWS_SHARED_CREDENTIALS_FILE": filepath.Join(folder, "credentials"),
	} {
		t.Setenv(name, value)
	}
}

func isRead(r *http.Request) bool { return r.Header.Get("Range") != "" }

func TestOnlyTheBytesThatWereListedAreTaken(t *testing.T) {
	for _, size := range []int{20, 20_000} { // The longer answer has no length.
		unpacks := func(w http.ResponseWriter, r *http.Request) bool {
			return isRead(r) && must.Get(w.Write([]byte(strings.Repeat("a", size)))) > 0
		}
		expectError(t, mockBucket(t, files{"a": "packed"}, unpacks), Options{}, "unpacks objects or ignores ranges")
	}
	for _, changed := range []string{"a", "empty"} {
		objects := files{"a": "one", "empty": ""}
		expectError(t, mockBucket(t, objects, func(_ http.ResponseWriter, r *http.Request) bool {
			if r.Header.Del("If-Match"); isRead(r) {
				objects[changed] = "two"
			}
			return false
		}), Options{}, changed+": it changed while")
	}
	expectGroups(t, scan(t, mockBucket(t, files{"2024": "", "2024-x": "", "2024/a": "one"}, nil), Options{}), "2024-x= 2024/a=one")
}

func TestAnObjectComesAsItIsStoredWhoeverPacksOrUnpacks(t *testing.T) {
	accepts := func(r *http.Request) bool { return r.Header.Get("Accept-Encoding") == "gzip" }
	packs := func(w http.ResponseWriter) bool {
		w.Header().Set("Content-Range", "bytes 0-2/3")
		w.WriteHeader(http.StatusPartialContent)
		w.(http.Flusher).Flush() // The answer then has no length.
		packer := gzip.NewWriter(w)
		return must.Get(packer.Write([]byte("one"))) > 0 && packer.Close() == nil
	}
	proxy := func(w http.ResponseWriter, r *http.Request) bool { return isRead(r) && accepts(r) && packs(w) }
	unpacker := func(w http.ResponseWriter, r *http.Request) bool {
		return isRead(r) && !accepts(r) && must.Get(w.Write([]byte("unpacked"))) > 0
	}
	expectGroups(t, scan(t, mockBucket(t, files{"a": "one"}, proxy), Options{}), "a=one")
	expectGroups(t, scan(t, mockBucket(t, files{"a": "one"}, unpacker), Options{}), "a=one")
	always := func(w http.ResponseWriter, r *http.Request) bool { return isRead(r) && packs(w) }
	expectError(t, mockBucket(t, files{"a": "one"}, always), Options{}, "sent other bytes")
}

func TestAThrottledListingGoesOnFromItsPage(t *testing.T) {
	var served []int
	refusals := 0
	location := mockBucket(t, files{"0": "one", "1": "two"}, func(w http.ResponseWriter, r *http.Request) bool {
		page, _ := strconv.Atoi(r.FormValue("continuation-token"))
		switch {
		case isRead(r):
			return false
		case page == 1 && refusals < 4:
			refusals++
			w.WriteHeader(http.StatusServiceUnavailable)
			return true
		}
		served = append(served, page)
		_, _ = fmt.Fprintf(w, "<ListBucketResult><IsTruncated>%t</IsTruncated><NextContinuationToken>1</NextContinuationToken>"+
			"<Contents><Key>%d</Key><Size>3</Size></Contents></ListBucketResult>", page == 0, page)
		return true
	})
	if expectGroups(t, scan(t, location, Options{Patience: time.Minute}), "0=one 1=two"); !slices.Equal(served, []int{0, 1}) {
		t.Errorf("the pages that were served are %v", served)
	}
}

func TestABucketsPassingFaultIsWaitedOut(t *testing.T) {
	for name, fail := range map[string]func(http.ResponseWriter){
		"throttled": func(w http.ResponseWriter) { w.WriteHeader(http.StatusServiceUnavailable) },
		"dropped":   func(http.ResponseWriter) { panic(http.ErrAbortHandler) },
	} {
		t.Run(name, func(t *testing.T) {
			left := map[bool]int{false: 4, true: 5}
			expectGroups(t, scan(t, mockBucket(t, files{"a": "one"}, func(w http.ResponseWriter, r *http.Request) bool {
				if left[isRead(r)]--; left[isRead(r)] >= 0 {
					fail(w)
				}
				return left[isRead(r)] >= 0
			}), Options{Patience: time.Minute}), "a=one")
			away := mockBucket(t, nil, func(w http.ResponseWriter, _ *http.Request) bool {
				fail(w)
				return true
			})
			if _, err := Scan(t.Context(), away, Options{}); !errors.Is(err, blob.ErrAway) {
				t.Errorf("a store that stays away gave %v", err)
			}
		})
	}
}

func TestProfilesAreReadAsAmazonsToolsReadThem(t *testing.T) {
	var signature string
	location := mockBucket(t, files{"a": "one"}, func(_ http.ResponseWriter, r *http.Request) bool {
		signature = r.Header.Get("Authorization")
		return false
	})
	useAWSFiles(t, files{"config": "[profile other]\nregion=x\n"})
	if scan(t, location, Options{}); signature != "" {
		t.Errorf("a user with no default profile signed %q", signature)
	}
	if runtime.GOOS == "windows" {
		return
	}
	helper := write(t, "Signing Tools/keys", files{"Signing Tools/keys": "#!/bin/sh\necho '" + `{"Version":1,"AccessKeyId":"helped","SecretAccessKey":"s"}'`})
	must.Get(0, os.Chmod(helper, 0o700))
	for _, line := range []string{`"%s" --now`, `"%s"`, `"'%s' --now"`, `'"%s" --now' # daily`, "'%s'\t; daily"} {
		useAWSFiles(t, files{"config": "[default]\ncredential_process = " + fmt.Sprintf(line, helper) + "\n"})
		signature = ""
		if scan(t, location, Options{}); !strings.Contains(signature, "=helped/") {
			t.Errorf("the command %s gave the signature %q", line, signature)
		}
	}
}
