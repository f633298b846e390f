package blob_test

import (
	"strings"
	"testing"

	"capline/internal/lab/drill/s3front"
)

func TestTheDrillsS3Front(t *testing.T) {
	for name, rules := range map[string]s3front.Rules{"plain": {}, "versions": {ObjectLock: true}, "bare ETags": {BareETags: true}} {
		front := startFront(t, rules)
		for _, c := range contract {
			t.Run(name+"/"+c.claim, func(t *testing.T) { c.check(t, open(t, strings.Replace(front.URL(), "?", "/"+c.claim+"?", 1))) })
		}
	}
}
