package blob_test

import (
	"net/url"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"capline/internal/base/blob"
)

// deletingAPrefixLeavesNoVersion turns versioning on for the whole bucket, so it goes last.
func deletingAPrefixLeavesNoVersion(t *testing.T, location string) {
	u, err := url.Parse(location)
	expect(t, err, nil)
	endpoint, err := url.Parse(u.Query().Get("endpoint"))
	expect(t, err, nil)
	admin, err := minio.New(endpoint.Host, &minio.Options{Creds: credentials.NewEnvAWS()})
	expect(t, err, nil)
	s := open(t, location)
	put(t, s, "versioned/from-before", "secret")
	expect(t, admin.EnableVersioning(t.Context(), u.Host), nil)
	put(t, s, "versioned/key", "secret")
	put(t, s, "versioned/key", "secret, by a retry")
	put(t, s, "versioned/alone", "secret")
	expect(t, s.Delete(t.Context(), "versioned/alone"), nil) // No later listing would find a version that this only hid.
	expect(t, s.DeletePrefix(t.Context(), "versioned"), nil)
	expect(t, blob.TryCells(t.Context(), s, "cells/versioned", blob.FewRaces), nil)
	for object := range admin.ListObjectsIter(t.Context(), u.Host, minio.ListObjectsOptions{Prefix: "cells/", Recursive: true, WithVersions: true}) {
		if expect(t, object.Err, nil); !object.IsLatest {
			t.Errorf("a swap left version %q of %s", object.VersionID, object.Key)
		}
	}
	for object := range admin.ListObjectsIter(t.Context(), u.Host, minio.ListObjectsOptions{Prefix: "versioned/", Recursive: true, WithVersions: true}) {
		if expect(t, object.Err, nil); !object.IsDeleteMarker {
			t.Errorf("version %q of %s remains", object.VersionID, object.Key)
		}
	}
}
