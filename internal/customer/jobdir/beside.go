package jobdir

import "capline/internal/proto/ident"

const besideFile = "beside"

// EarlierRows names, for each earlier upload, the documents that have rows in it and that a job runs beside their families'
// new members. It has the digests of their IDs. An ID alone may mean another document in each upload.
type EarlierRows map[ident.Job][]uint64

// SaveEarlierRows writes nothing if there are none.
func (j *Job) SaveEarlierRows(rows EarlierRows) error {
	if len(rows) == 0 {
		return nil
	}
	return j.SaveValue(rows, besideFile)
}

// EarlierRows is empty in a folder that an earlier release made, or that was mended.
func (j *Job) EarlierRows() (rows EarlierRows, err error) {
	err = j.Input().LoadValue(&rows, besideFile)
	return rows, err
}
