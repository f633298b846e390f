package capacity

import (
	"maps"

	"capline/internal/ledger/directory"
	"capline/internal/ledger/dirlog"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

// maxUnsubmittedData bounds the different data of a customer's jobs that are not bound, which no quota counts yet.
const maxUnsubmittedData = maxUnsubmitted << 30

// Data is a file that a job has begun to upload.
type Data struct {
	Name  string
	Bytes int64
}

// AllowData comes before the upload of a job's data, and after its ticket.
func (r *Room) AllowData(d *dirlog.Log, id ident.Job, data Data) (err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	d.Inspect(func(state *directory.State) { err = r.allowData(state.Knows, id, data) })
	return err
}

// RecallData counts what an earlier leader allowed.
func (r *Room) RecallData(id ident.Job, data Data) {
	r.mu.Lock()
	defer r.mu.Unlock()
	data = r.withEarlier(id, data)
	r.uploading[id] = data
}

func (r *Room) withEarlier(id ident.Job, data Data) Data {
	if r.uploading == nil {
		r.uploading = map[ident.Job]Data{}
	}
	if earlier := r.uploading[id]; earlier.Bytes > 0 && earlier != data { // A placer takes only one, and it may be either.
		data = Data{id.String(), max(earlier.Bytes, data.Bytes)}
	}
	return data
}

func (r *Room) allowData(isBound func(ident.Job) bool, id ident.Job, data Data) error {
	maps.DeleteFunc(r.uploading, func(other ident.Job, _ Data) bool { return isBound(other) })
	data = r.withEarlier(id, data)
	files, sum := map[Data]bool{data: true}, data.Bytes
	for _, jobs := range r.ticketed {
		if !jobs[id] {
			continue
		}
		for other := range jobs {
			if file := r.uploading[other]; other != id && !files[file] {
				files[file], sum = true, sum+file.Bytes
			}
		}
	}
	if sum > maxUnsubmittedData {
		return api.Errorf(api.Refused, "your jobs that were never admitted have %s of data, and the limit is %s: "+
			"carry on with some of those, or wait for the cluster to remove them after a week", size(sum-data.Bytes), size(maxUnsubmittedData))
	}
	r.uploading[id] = data
	return nil
}
