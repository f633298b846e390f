package console

import (
	"strings"
	"testing"

	"capline/internal/proto/api"
	"capline/internal/proto/job"
)

func rendered(t *testing.T, v view) string {
	var html strings.Builder
	v.User = &user{}
	if err := templates.ExecuteTemplate(&html, v.Template+".html", v); err != nil {
		t.Fatal(err)
	}
	return html.String()
}

func TestAnExposureWithPartOfItsRecordLostIsALeast(t *testing.T) {
	status := api.JobStatus{ExposureIncomplete: true, Status: job.Status{State: job.Cancelled, LargestExposure: 14, Terms: job.Terms{Groups: 600, Cap: 600}}}
	if html := rendered(t, jobsView([]api.JobStatus{status}, "", "")); !strings.Contains(html, "at least 14") {
		t.Errorf("the list is\n%s", html)
	}
}

func TestTheLimitIsExplainedByWhatOwnersHaveRead(t *testing.T) {
	status := api.JobStatus{Status: job.Status{State: job.Finished, Terms: job.Terms{Groups: 100, Cap: 100}}}
	for want, figures := range map[string][2]uint32{"read more than the working limit of 50": {50, 63}, "No owner has read more than half": {60, 40}} {
		list := api.ExposureList{Cap: 100, Limit: figures[0], Owners: 1, Exposures: []job.Exposure{{Owner: 1, Groups: figures[1]}}}
		if html := rendered(t, jobView(status, list, job.Plan{})); !strings.Contains(html, want) {
			t.Errorf("the page does not say %q", want)
		}
	}
}

func TestAJobOfNoGroupsSaysThatNothingWasSent(t *testing.T) {
	status := api.JobStatus{Status: job.Status{State: job.Finished}}
	for _, v := range []view{jobsView([]api.JobStatus{status}, "", ""), jobView(status, api.ExposureList{}, job.Plan{})} {
		if html := rendered(t, v); !strings.Contains(html, "Nothing was sent") || strings.Contains(html, "NaN") || strings.Contains(html, "0 of 0") {
			t.Errorf("the page is\n%s", html)
		}
	}
}
