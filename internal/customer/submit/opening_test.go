package submit

import (
	"errors"
	"testing"

	"capline/internal/customer/upload"
	"capline/internal/proto/api"
)

func TestAJobIsAskedForOnceMoreAfterItsOfferIsRefused(t *testing.T) {
	lost, refused := api.Errorf(api.Incomplete, "lost"), api.Errorf(api.Refused, "it takes no header")
	for name, c := range map[string]struct {
		later, offer, want error
		opens              int
	}{
		"mended":                      {nil, nil, nil, 2},
		"admitted by an earlier call": {nil, refused, nil, 2},
		"refused for good":            {lost, refused, refused, 2},
		"lost every time":             {lost, nil, lost, 1 + upload.MostLosses},
	} {
		opens, offers := 0, 0
		_, err := offeringAgain(func() (api.JobStatus, error) {
			if opens++; opens == 1 {
				return api.JobStatus{}, lost
			}
			return api.JobStatus{}, c.later
		}, func() error { offers++; return c.offer })
		if !errors.Is(err, c.want) || opens != c.opens || offers != opens-1 {
			t.Errorf("%s: %d calls and %d offers gave %v", name, opens, offers, err)
		}
	}
}
