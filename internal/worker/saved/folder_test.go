package saved

import (
	"os"
	"slices"
	"testing"
	"time"

	"capline/internal/base/must"
)

func TestWorkThatNoShardHasAskedForInAMonthIsDeleted(t *testing.T) {
	folder, old, recent := Folder(t.TempDir()), Task{Shard: 1}, Task{Shard: 2}
	for task, age := range map[Task]time.Duration{old: keptFor + time.Hour, recent: keptFor - time.Hour} {
		must.Get(0, folder.Write(task, 0, nil, false))
		must.Get(0, os.Chtimes(folder.path(task), time.Time{}, time.Now().Add(-age)))
	}
	if err := folder.Trim(); err != nil || !slices.Equal(must.Get(folder.Tasks()), []Task{recent}) {
		t.Errorf("it has kept %v: %v", must.Get(folder.Tasks()), err)
	}
}
