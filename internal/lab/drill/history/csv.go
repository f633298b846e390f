package history

import (
	"encoding/csv"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"capline/internal/lab/drill/scenario"
)

// CSVPatterns match the files that WriteCSV and WriteMergesCSV make.
var CSVPatterns = []string{"keys-*.csv", "reports-*.csv", "reads-*.csv", "merges.csv"}

// WriteCSV writes the keys, reports and reads of the cast's nth job into dir.
func WriteCSV(dir string, cast *scenario.Cast, n int, log Log) error {
	open := func(kind, header string) *table {
		return newTable(filepath.Join(dir, fmt.Sprintf("%s-%d.csv", kind, n)), header)
	}
	keys := open("keys", "asked_ns,got_ns,enrollment,job,task,group")
	reports := open("reports", "sent_ns,acked_ns,enrollment,job,task,digest")
	reads := open("reads", "at_ns,job,task,digest,correct,final")
	job := cast.Work[n].Name
	owner := func(machine uint32) string { return cast.Enrollments[cast.Machines[machine].Enrollment].Name }

	err := log.Visit(Visitor{
		Reply: func(h *Reply) {
			asked, got := decimal(h.Asked), decimal(h.Got)
			for _, key := range h.Keys {
				task := key.Task.String()
				key.Groups(func(group uint32) { keys.row(asked, got, owner(h.Machine), job, task, decimal(int64(group))) })
			}
		},
		Report: func(r *Report) {
			sent, acked := decimal(r.Sent), decimal(r.Acked)
			for _, result := range r.Results {
				reports.row(sent, acked, owner(r.Machine), job, result.Task.String(), result.Digest.String())
			}
		},
		Page: func(p *Page) {
			at := decimal(p.At)
			for _, result := range p.Results {
				reads.row(at, job, result.Task.String(), result.Digest.String(), bit(!result.Wrong), bit(p.Final))
			}
		},
	})
	return errors.Join(err, keys.close(), reports.close(), reads.close())
}

// WriteMergesCSV writes the merges into dir.
func WriteMergesCSV(dir string, cast *scenario.Cast, merges []Merge) error {
	out := newTable(filepath.Join(dir, "merges.csv"), "sent_ns,acked_ns,enrollments")
	for _, merge := range merges {
		names := make([]string, len(merge.Enrollments))
		for i, enrollment := range merge.Enrollments {
			names[i] = cast.Enrollments[enrollment].Name
		}
		out.row(decimal(merge.Sent), decimal(merge.Acked), strings.Join(names, " "))
	}
	return out.close()
}

// String gives the digest's 16 hex digits.
func (d Digest) String() string {
	digits := strconv.FormatUint(uint64(d), 16)
	return "0000000000000000"[len(digits):] + digits
}

func decimal(n int64) string { return strconv.FormatInt(n, 10) }

func bit(set bool) string {
	if set {
		return "1"
	}
	return "0"
}

// A table is one CSV file. It keeps its first error for close.
type table struct {
	file *os.File
	out  *csv.Writer
	err  error
}

func newTable(path, header string) *table {
	file, err := os.Create(path)
	t := &table{file, csv.NewWriter(file), err}
	t.row(strings.Split(header, ",")...)
	return t
}

func (t *table) row(fields ...string) {
	if t.err == nil {
		t.err = t.out.Write(fields)
	}
}

func (t *table) close() error {
	if t.file == nil {
		return t.err
	}
	t.out.Flush()
	return errors.Join(t.err, t.out.Error(), t.file.Close())
}
