package blob_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/minio/minio-go/v7"

	"capline/internal/base/blob"
	"capline/internal/lab/blobtest"
	"capline/internal/lab/drill/s3front"
)

var errNoEffect = errors.New("it reported success, or an absence, and that was not so")

func unless(holds bool, err error) error {
	if err == nil && !holds || errors.Is(err, blob.ErrNotFound) {
		return errNoEffect
	}
	return err
}

// A scene is a bucket with the cell at/cell, the blob at/old in two versions, and an unfinished upload of that.
type scene struct {
	spoilt, sound blob.Store
	admin         *minio.Core
	at            string
	version       blob.Version
}

func (s scene) holds(ctx context.Context, name, want string) bool {
	found, _, err := s.sound.Load(ctx, s.at+name)
	return err == nil && string(found) == want
}

var calls = map[string]func(context.Context, scene) error{
	"Put": func(ctx context.Context, s scene) error {
		err := s.spoilt.Put(ctx, s.at+"new", strings.NewReader("new"), 3)
		return unless(s.holds(ctx, "new", "new"), err)
	},
	"Put in parts": func(ctx context.Context, s scene) error {
		err := s.spoilt.Put(ctx, s.at+"new", strings.NewReader("new"), blob.UnknownSize)
		return unless(s.holds(ctx, "new", "new"), err)
	},
	"Create": func(ctx context.Context, s scene) error {
		err := s.spoilt.Create(ctx, s.at+"new", []byte("new"))
		return unless(s.holds(ctx, "new", "new"), err)
	},
	"Swap": func(ctx context.Context, s scene) error {
		_, err := s.spoilt.Swap(ctx, s.at+"cell", s.version, []byte("new"))
		return unless(s.holds(ctx, "cell", "new"), err)
	},
	"Load": func(ctx context.Context, s scene) error {
		value, version, err := s.spoilt.Load(ctx, s.at+"cell")
		return unless(string(value) == "value" && version == s.version, err)
	},
	"Get": func(ctx context.Context, s scene) error {
		var read bytes.Buffer
		body, err := s.spoilt.Get(ctx, s.at+"old")
		if err == nil {
			defer body.Close()
			_, err = io.Copy(&read, body)
		}
		return unless(read.String() == "second", err)
	},
	"ReadAt": func(ctx context.Context, s scene) error {
		part := make([]byte, 4)
		err := s.spoilt.ReadAt(ctx, s.at+"old", part, 1)
		return unless(string(part) == "econ", err)
	},
	"Stat": func(ctx context.Context, s scene) error {
		info, err := s.spoilt.Stat(ctx, s.at+"old")
		return unless(info.Size == 6, err)
	},
	"List": func(ctx context.Context, s scene) error {
		listed := 0
		for _, err := range s.spoilt.List(ctx, s.at) {
			if listed++; err != nil {
				return err
			}
		}
		return unless(listed == 2, nil)
	},
	"Delete": func(ctx context.Context, s scene) error {
		err := s.spoilt.Delete(ctx, s.at+"old")
		return unless(len(remains(ctx, s.admin, s.at+"old")) == 0, err)
	},
	"DeletePrefix": func(ctx context.Context, s scene) error {
		err := s.spoilt.DeletePrefix(ctx, s.at)
		return unless(len(remains(ctx, s.admin, s.at)) == 0, err)
	},
}

// Each call is made again and again, with its first request spoilt, then its second, and so on. The repeats of that request are spoilt too.
func TestACallThatSucceedsHasHadItsEffectWhicheverRequestIsSpoilt(t *testing.T) {
	front := startFront(t, s3front.Rules{ObjectLock: true})
	unit, most := minio.DefaultRetryUnit, minio.DefaultRetryCap
	minio.DefaultRetryUnit, minio.DefaultRetryCap = 1, 1
	t.Cleanup(func() { minio.DefaultRetryUnit, minio.DefaultRetryCap = unit, most })
	sound, admin, scenes := open(t, front.URL()), adminOf(t, front.URL()), 0
	for way, spoil := range blobtest.Spoilers {
		for name, call := range calls {
			for turn, reached := int32(1), true; reached; turn++ {
				var seen atomic.Int32
				var victim atomic.Value
				scenes++
				s := scene{sound: sound, admin: admin, at: fmt.Sprint(scenes, "/")}
				t.Run(fmt.Sprint(way, "/", name, "/", turn), func(t *testing.T) {
					s.spoilt = open(t, blobtest.Proxy(t, front.URL(), func(w http.ResponseWriter, r *http.Request, store http.Handler) {
						if request := r.Method + r.RequestURI; seen.Add(1) == turn || victim.Load() == request {
							victim.Store(request)
							spoil(w, r, store)
						} else {
							store.ServeHTTP(w, r)
						}
					}))
					put(t, sound, s.at+"old", "first")
					put(t, sound, s.at+"old", "second")
					var err error
					s.version, err = sound.Swap(t.Context(), s.at+"cell", "", []byte("value"))
					expect(t, err, nil)
					_, err = admin.NewMultipartUpload(t.Context(), "drill", s.at+"old", minio.PutObjectOptions{})
					expect(t, err, nil)
					if err = call(t.Context(), s); errors.Is(err, errNoEffect) || err != nil && victim.Load() == nil {
						t.Errorf("with %v spoilt: %v", victim.Load(), err)
					}
				})
				reached = victim.Load() != nil
			}
		}
	}
}
