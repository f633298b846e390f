package customer

import (
	"os"
	"path/filepath"
	"testing"

	"capline/client"
	"capline/internal/base/codec"
	"capline/internal/base/must"
	"capline/internal/lab/long"
	"capline/internal/proto/exchange"
	"capline/internal/worker/datacache"
)

func TestDataOfOverFourGiBIsNamedHeldAndRead(t *testing.T) {
	long.Test(t)
	// A document of two bytes picks the byte at this place. The rest of the file takes no disk.
	const place = 2 * 2654435761
	cache := &datacache.Cache{Dir: t.TempDir(), Limit: datacache.DefaultLimit}
	file := must.Get(os.Create(filepath.Join(cache.Dir, "weights")))
	must.Get(file.WriteAt([]byte{5}, place))
	must.Get(0, file.Close())
	data := must.Get(client.OpenData(file.Name()))
	must.Get(0, os.Rename(data.Path, filepath.Join(cache.Dir, data.Index.String())))

	message := codec.NewReader(exchange.AppendData(nil, data.Data))
	told, _ := exchange.ReadData(&message)
	data.Path = must.Get(cache.Hold(t.Context(), told, nil))

	job := client.JobOptions{}
	must.Get(giveData(t.Context(), &job, data, false))
	_, program, err := loader.LoadNew(t.Context(), job.Function, job.Module, data, nil)
	records := must.Get(must.Get(program, err).Records(must.Get(program.Run(t.Context(), [][]byte{{0}, {0, 0}}))))
	if records[0].Label != "a" || records[1].Label != "f" {
		t.Errorf("it gave %+v", records)
	}
}
