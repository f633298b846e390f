package cli

import (
	"archive/zip"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"capline/client"
	"capline/internal/customer/audit"
	"capline/internal/customer/export"
	"capline/internal/proto/ident"
)

// The bundles of several uploads are saved as a ZIP file, which anyone can open. It has each run's under runName, an upload's oldest first, and the report.
const runName, reportName = "batch-%d/run-%d.bundle", "report.txt"

// fingerprint stands for the manifests of all the latest runs, so that none can be left out unseen.
func (m *matterAudit) fingerprint() ident.Hash {
	sum := sha256.New()
	for _, result := range m.Audits {
		sum.Write(result.Manifest[:])
	}
	return ident.Hash(sum.Sum(nil))
}

// saveMatter takes the bundle that each audit has verified, and fetches the earlier runs that the cluster still has.
func (a *auditCommands) saveMatter(ctx context.Context, c *client.Client, m *matterAudit, to export.Destination) error {
	return a.saveRecord(ctx, to, func(w io.Writer) error {
		archive := zip.NewWriter(w)
		add := func(name string, content []byte) error {
			file, err := archive.CreateHeader(&zip.FileHeader{Name: name, Modified: time.Now()}) // Transcripts do not compress.
			if err == nil {
				_, err = file.Write(content)
			}
			return err
		}
		var report page
		m.print(&report)
		err := add(reportName, report.bytes())
		for i := 0; i < len(m.Audits) && err == nil; i++ {
			var runs []*audit.Bundle
			runs, err = withEarlierRuns(ctx, c, m.Audits[i].bundle)
			for run, bundle := range runs {
				err = cmp.Or(err, add(fmt.Sprintf(runName, m.Audits[i].Batch, run+1), bundle.Encode()))
			}
		}
		return cmp.Or(err, archive.Close())
	})
}

func withEarlierRuns(ctx context.Context, c *client.Client, last *audit.Bundle) ([]*audit.Bundle, error) {
	runs, isSeen := []*audit.Bundle{last}, map[client.JobID]bool{}
	for id, found := last.Predecessor(); found && !isSeen[id]; id, found = runs[0].Predecessor() {
		earlier, err := audit.Fetch(ctx, c, id)
		if client.CodeOf(err) == client.NotFound {
			break
		} else if err != nil {
			return nil, err
		}
		runs, isSeen[id] = slices.Insert(runs, 0, earlier), true
	}
	return runs, nil
}

// auditSavedMatter verifies what saveMatter wrote, and takes nothing from its report.
func (a *auditCommands) auditSavedMatter(ctx context.Context, archive *zip.Reader, known audit.Known, flags auditFlags) error {
	if flags.owner != 0 || len(flags.against)+len(flags.runs) > 0 {
		return usageErrorf("with several bundles only --cluster and --manifest apply: unpack the file, and audit each by itself for the other flags")
	}
	batches, numbers := map[int][]*zip.File{}, []int(nil)
	for _, file := range archive.File {
		var batch, run int
		if _, err := fmt.Sscanf(file.Name, runName, &batch, &run); err == nil {
			batches[batch] = append(batches[batch], file)
			if len(batches[batch]) == 1 {
				numbers = append(numbers, batch)
			}
		} else if strings.HasSuffix(file.Name, ".bundle") {
			return usageErrorf("%s has %q, which `capline audit --save` did not write", flags.bundle, file.Name)
		}
	}
	if len(numbers) == 0 {
		return usageErrorf("%s has no audit bundle, which `capline audit NAME --save FILE` writes", flags.bundle)
	}
	slices.Sort(numbers)
	m := &matterAudit{Verdict: audit.Verified, MayShare: true, isOffline: true, total: shares{}}
	for _, number := range numbers {
		runs, err := readRuns(batches[number])
		if err != nil {
			return usageErrorf("%s cannot be used: %v", flags.bundle, err)
		}
		// An owner's number means one owner only within a cluster, so all must have the first one's.
		report, err := audit.Verify(ctx, runs[len(runs)-1], audit.Known{Cluster: cmp.Or(known.Cluster, m.Cluster), Runs: runs[:len(runs)-1]})
		if err != nil {
			return err
		}
		report.ClusterPinned = report.ClusterPinned && known.Cluster != ident.Hash{}
		result := auditResult{Report: report, Opinion: report.Opinion(), Batch: number, shares: shares{}}
		if report.Verdict != audit.Failed {
			for _, e := range report.Exposures {
				result.shares[e.Owner] = client.Size{Groups: int64(e.Groups)}
			}
		}
		m.add(result)
	}
	m.isPinned = len(known.Manifests) > 0
	if m.isPinned && known.Manifests[0] != m.fingerprint() {
		m.Verdict, m.failures = audit.Failed, exitErrorf(exitFailed, "the audit failed: these are not the batches that have the fingerprint given as --manifest")
	}
	m.conclude()
	return cmp.Or(a.emit(m, m.print), m.outcome())
}

func readRuns(files []*zip.File) (runs []*audit.Bundle, _ error) {
	slices.SortFunc(files, func(a, b *zip.File) int { return cmp.Or(len(a.Name)-len(b.Name), strings.Compare(a.Name, b.Name)) })
	for _, file := range files {
		if file.UncompressedSize64 > audit.MaxBundleBytes {
			return nil, fmt.Errorf("%s is over the limit of 2 GiB", file.Name)
		}
		content, err := file.Open()
		var data []byte
		if err == nil {
			data, err = io.ReadAll(content)
		}
		var bundle *audit.Bundle
		if err == nil {
			bundle, err = audit.DecodeBundle(data)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", file.Name, err)
		}
		runs = append(runs, bundle)
	}
	return runs, nil
}
