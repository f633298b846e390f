package migrate

import (
	"bufio"
	"io"

	"capline/internal/kernel"
	"capline/internal/kernel/roster"
	"capline/internal/migrate/job"
	earlier "capline/internal/migrate/roster"
)

// LoadArchive reads an ended job that any release archived. merges is the directory's whole list.
//
// An archive is never rewritten, so each load applies the merges that came after it, and customers hold signed checkpoints
// over what that added to the transcript. An earlier release's archive therefore takes every merge under that release's
// rules, for good: to show it later ones, load it again. See [CanCatchUp].
func LoadArchive(r io.Reader, merges []roster.Merge) (*kernel.Job, error) {
	in := bufio.NewReader(r)
	if !startsWith(in, job.ArchiveHeader) {
		return kernel.LoadArchive(in, merges)
	}
	converted := make([]earlier.Merge, len(merges))
	for i, merge := range merges {
		converted[i] = earlier.Merge(merge)
	}
	j, err := job.LoadArchive(in, converted)
	if err != nil {
		return nil, err
	}
	k := new(kernel.Kernel)
	k.Assemble(&kernel.Draft{Merges: merges, Jobs: []kernel.DraftJob{j.Draft()}})
	return k.Jobs()[0], nil
}

// CanCatchUp reports whether a loaded job may take further merges in place. One that an earlier release began may not.
func CanCatchUp(j *kernel.Job) bool { return j.Order().Terms.Documents > 0 }
