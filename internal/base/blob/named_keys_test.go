package blob

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestASecondStoreHasItsOwnKeysOrNone(t *testing.T) {
	signatures := make(chan string, 10)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		signatures <- r.Header.Get("Authorization")
		w.WriteHeader(http.StatusNoContent)
	}))
	defer server.Close()
	for name, value := range map[string]string{"AWS_ACCESS_KEY_ID": "main", "AWS_SECRET_ACCESS_KEY": "a", "WITNESS_ACCESS_KEY_ID": "second", "WITNESS_SECRET_ACCESS_KEY": "b"} {
		t.Setenv(name, value)
	}
	put := func(name string) error {
		store, err := Open("s3://bucket?region=r&credentials=env:" + name + "&endpoint=" + server.URL)
		if err != nil {
			return err
		}
		return store.Put(t.Context(), "key", strings.NewReader("x"), 1)
	}
	if err := put("UNSET"); err == nil || !strings.Contains(err.Error(), "UNSET_ACCESS_KEY_ID") || len(signatures) > 0 {
		t.Errorf("with no keys there were %d requests, and %v", len(signatures), err)
	}
	_ = put("WITNESS") // This server is no store.
	if len(signatures) == 0 || !strings.Contains(<-signatures, "Credential=second/") {
		t.Error("no request bore the second store's key")
	}
}
