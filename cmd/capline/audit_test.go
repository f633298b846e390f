package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"capline/internal/customer/audit"
)

type auditReport struct {
	audit.Report
	Kept  string
	Given struct {
		Groups    []uint32
		Documents map[uint32][]string
	}
}

func TestAThirdPartyVerifiesOfflineWhatTheCustomerAudited(t *testing.T) {
	t.Parallel()
	p, thirdParty := newCluster(t), newPerson(t)
	id := p.ok("submit", folderOf(t, documents(60)), "--cap", "100%")
	bundle := filepath.Join(t.TempDir(), "job.bundle")

	// The job waits for owners, and its seed must not leave the customer yet.
	p.exits(2, "has not ended", "audit", id, "--save", bundle)
	thirdParty.exits(2, "job.bundle", "audit", "--bundle", bundle)
	early, err := os.ReadFile(ask[auditReport](p, "audit", id).Kept)
	must(t, err)

	workers := p.addWorkers("owner", 5)
	status := p.awaitJob(id, func(s jobStatus) bool { return s.State.Ended() })
	own := ask[auditReport](p, "audit", id, "--save", bundle)
	if own.Verdict != audit.Verified || own.EarlierCheckpoints != 1 || !own.ManifestPinned || !own.ResultsCompared || own.Reads != status.Reads {
		t.Fatalf("the audit gives %+v, %+v", own, own.Recount)
	}
	checkNowhereUnder(t, filepath.Dir(bundle), marker, "exhibit-00", "owner0")
	text := thirdParty.ok("audit", "--bundle", bundle, "--cluster", own.Cluster.String(), "--manifest", own.Manifest.String(),
		"--against", fileOf(t, "early", string(early)))
	if t.Log(text); !strings.HasPrefix(text, "VERIFIED") || strings.Contains(text, "was not checked") {
		t.Fatal("the third party is not assured")
	}
	thirdParty.exits(1, "signature", "audit", "--bundle", bundle, "--cluster", own.Manifest.String())

	largest := own.Exposures[0]
	named := ask[auditReport](p, "audit", id, "--owner", fmt.Sprint(largest.Owner)).Given
	if len(named.Groups) != int(largest.Groups) || !strings.Contains(named.Documents[named.Groups[0]][0], "exhibit-") {
		t.Fatalf("owner %d read %d groups, and the audit lists %+v", largest.Owner, largest.Groups, named)
	}
	if text := thirdParty.ok("audit", "--bundle", bundle, "--owner", fmt.Sprint(largest.Owner)); strings.Count(text, "\n  group ") != len(named.Groups) {
		t.Fatalf("offline, the groups are not listed:\n%s", text)
	}
	thirdParty.exits(2, "not a later run", "audit", "--bundle", bundle, "--earlier-run", bundle)

	// A merge reaches a finished job, and then the first bundle no longer tells the whole story.
	// One owner may have read every group, but not the one who read fewest. So some group had both readers among the others.
	given, merge := p.givenTo(workers, id), []string{"owners", "merge"}
	fewest := slices.Index(given, slices.Min(given))
	for _, w := range slices.Delete(workers, fewest, fewest+1) {
		merge = append(merge, w.name)
	}
	p.ok(merge...)
	later := ask[auditReport](p, "audit", id)
	if later.Verdict != audit.Qualified || len(later.Dependent) == 0 {
		t.Fatalf("after the merge the audit gives %+v, %+v", later, later.Recount)
	}
	if rows := p.exits(7, "in doubt", "results", id).stdout; !strings.Contains(rows, ",unchecked: ") {
		t.Errorf("no label is marked as unchecked:\n%s", rows)
	}
	thirdParty.exits(1, "history", "audit", "--bundle", bundle, "--against", later.Kept)
}
