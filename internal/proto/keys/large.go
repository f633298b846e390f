package keys

import (
	"capline/internal/base/must"
	"capline/internal/proto/ident"
)

// SealRecords is Seal for a large result's records, which it binds apart from the summary.
func (k ResultKey) SealRecords(job ident.Job, task ident.Task, records []byte) []byte {
	return must.Get(k.siv().EncryptDeterministically(records, recordsBinding(job, task)))
}

// OpenRecords reverses SealRecords.
func (k ResultKey) OpenRecords(job ident.Job, task ident.Task, sealed []byte) ([]byte, error) {
	records, err := k.siv().DecryptDeterministically(sealed, recordsBinding(job, task))
	if err != nil {
		return nil, ErrDamaged
	}
	return records, nil
}

func recordsBinding(job ident.Job, task ident.Task) []byte {
	return append(binding(job, task), "records"...)
}
