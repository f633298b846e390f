package independent

import (
	"flag"
	"fmt"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"capline/internal/lab/blobtest"
)

var withS3 = flag.Bool("s3", false, "also run the tests that need SeaweedFS, in which placers share their caches")

// startS3 returns a maker of empty blob stores. The test cannot be parallel, but its subtests can.
func startS3(t *testing.T) (newStore func() string) {
	if !*withS3 {
		t.Skip("this takes minutes, so it needs -s3")
	}
	t.Setenv("CAPLINE_REQUIRE_TOOLS", "1")
	bucket, stores := blobtest.SeaweedFS(t), new(atomic.Int32)
	return func() string { return strings.Replace(bucket, "?", fmt.Sprintf("/%d?", stores.Add(1)), 1) }
}

func endpointOf(t *testing.T, location string) (addr string) {
	store, err := url.Parse(location)
	must(t, err)
	return strings.TrimPrefix(store.Query().Get("endpoint"), "http://")
}
