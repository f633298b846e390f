package blob

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

// A keyService gives keys for an hour, which are due for renewal after four fifths of it.
type keyService struct {
	credentials.Expiry
	// failsAfter is how long a request takes to fail, unless it is negative.
	failsAfter, asked atomic.Int64
}

func (k *keyService) Retrieve() (credentials.Value, error) { return k.RetrieveWithCredContext(nil) }

func (k *keyService) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	number := k.asked.Add(1)
	if delay := time.Duration(k.failsAfter.Load()); delay >= 0 {
		time.Sleep(delay)
		return credentials.Value{}, errors.New("the service is down")
	}
	ends := time.Now().Add(time.Hour)
	k.SetExpiration(ends, credentials.DefaultExpiryWindow)
	return credentials.Value{AccessKeyID: fmt.Sprint(number), Expiration: ends}, nil
}

func TestValidKeysOutlastARenewalThatFailsOrHangs(t *testing.T) {
	for _, failsAfter := range []time.Duration{0, roleTimeout} {
		synctest.Test(t, func(t *testing.T) {
			service := new(keyService)
			keys := credentials.New(&source{Provider: service, name: "the test"})
			service.failsAfter.Store(-1)
			first, _ := keys.GetWithContext(nil)
			service.failsAfter.Store(int64(failsAfter))
			var waited time.Duration
			for ; time.Now().Before(first.Expiration); time.Sleep(100 * time.Millisecond) {
				began := time.Now()
				if got, err := keys.GetWithContext(nil); got != first {
					t.Fatalf("%v before the keys end: %v", time.Until(first.Expiration), err)
				}
				waited += time.Since(began)
			}
			if asked := service.asked.Load(); waited > promptRenewal || asked < 100 || asked > 1+12*60 {
				t.Errorf("requests waited for %v, and the service was asked %d times in 12 minutes", waited, asked)
			}
			for range 2 {
				if _, err := keys.GetWithContext(nil); err == nil {
					t.Error("keys are given after their end")
				}
			}
			service.failsAfter.Store(-1)
			time.Sleep(rereadEvery)
			if got, err := keys.GetWithContext(nil); err != nil || got == first {
				t.Errorf("once the service is back: %v", err)
			}
		})
	}
}
