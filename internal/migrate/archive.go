package migrate

import (
	"bufio"
	"io"

	"capline/internal/kernel"
	"capline/internal/kernel/roster"
	"capline/internal/migrate/job"
	"capline/internal/migrate/kernel1"
	earlier "capline/internal/migrate/roster"
	terms "capline/internal/proto/job"
	"capline/internal/proto/transcript"
)

// LoadArchive reads an ended job that any release archived. merges is the directory's whole list.
//
// An archive is never rewritten, so each load applies the merges that came after it, and customers hold signed checkpoints
// over what that added to the transcript. An earlier release's archive therefore takes every merge under that release's
// rules, for good: to show it later ones, load it again. See [CanCatchUp].
func LoadArchive(r io.Reader, merges []roster.Merge, tags terms.MergeTags) (*kernel.Job, error) {
	in := bufio.NewReader(r)
	var old *kernel1.Job
	var err error
	switch {
	case startsWith(in, job.ArchiveHeader):
		old, err = loadFirstArchive(in, merges)
	case startsWith(in, kernel1.ArchiveHeader):
		old, err = kernel1.LoadArchive(in, merges)
	default:
		return kernel.LoadArchive(in, merges, tags)
	}
	if err != nil {
		return nil, err
	}
	return Show(old)
}

// Show returns a copy of a job of release 59ac79b that is only to be read. Its transcript is as that release left it.
func Show(old *kernel1.Job) (*kernel.Job, error) {
	k := new(kernel.Kernel)
	if err := pipe(old.Alone(), k.Restore); err != nil {
		return nil, err
	}
	return k.Jobs()[0], nil
}

func loadFirstArchive(r io.Reader, merges []roster.Merge) (*kernel1.Job, error) {
	converted := make([]earlier.Merge, len(merges))
	for i, merge := range merges {
		converted[i] = earlier.Merge(merge)
	}
	j, err := job.LoadArchive(r, converted)
	if err != nil {
		return nil, err
	}
	k := new(kernel1.Kernel)
	k.Assemble(&kernel1.Draft{Merges: j.Merges(), Jobs: []kernel1.DraftJob{j.Draft()}})
	return k.Jobs()[0], nil
}

// CanCatchUp reports whether a loaded job may take further merges in place. One that an earlier release began may not.
func CanCatchUp(j *kernel.Job) bool {
	var first transcript.Event
	if records := j.Transcript(); len(records) > 0 {
		_ = transcript.Read(records[0], func(event transcript.Event) error {
			first = event
			return io.EOF
		})
	}
	return first.Number == transcript.VersionOf(j.Order().Slice)
}
