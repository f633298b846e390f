package client

import (
	"fmt"
	"strconv"
	"testing"

	"capline/internal/base/codec"
	"capline/internal/proto/api"
	"capline/internal/proto/exchange"
	"capline/internal/proto/pack"
)

// streamed is an input of five 250-byte documents a group, which is never in memory.
func streamed(groups int) Input {
	return Input{Groups: groups, All: func(yield func([]Document, error) bool) {
		docs, text := make([]Document, 5), make([]byte, 250)
		for group := range groups {
			for i := range docs {
				docs[i] = Document{ID: "DOC-" + strconv.Itoa(5*group+i), Bytes: text}
			}
			if !yield(docs, nil) {
				return
			}
		}
	}}
}

// acceptAll makes full pages with a result for every group.
func (m *mockCluster) acceptAll(j *Job) {
	m.pages = map[Task]api.ResultsPage{}
	jobKeys, end := j.folder().Keys().Whole(), GroupTask(j.Terms().Groups)
	for task := GroupTask(0); task < end; {
		from, page := task, []byte(nil)
		for ; task < end && len(page) < api.PageBytes; task += 2 {
			page = codec.AppendBool(codec.AppendUint(codec.AppendUint(page, task), exchange.NoFailure), false)
			page = codec.AppendBytes(page, jobKeys.Result(task).Seal(j.ID(), task, make([]byte, 5)))
		}
		m.pages[from] = api.ResultsPage{Page: page, Next: task, More: task < end}
	}
}

// BenchmarkJob times each of the customer's steps, through two placers' upload paths into a folder store.
// Run it with -benchtime 1x. The larger size needs 17 GB of disk.
func BenchmarkJob(b *testing.B) {
	for _, groups := range []int{600_000, 6_000_000} {
		b.Run(fmt.Sprint(groups), func(b *testing.B) {
			m, in, ctx := newCluster(b, 2), streamed(groups), b.Context()
			c, j := m.client(Options{}), must(NewJob(b.TempDir(), in, JobOptions{Cap: DefaultCap}))
			step := func(name string, run func() error) {
				b.Run(name, func(b *testing.B) {
					if err := run(); err != nil {
						b.Fatal(err)
					}
				})
			}
			step("seal", func() error { return j.Seal(ctx, in, nil) })
			step("upload", func() error { _, err := c.Submit(ctx, j, Input{}, nil); return err })
			if err := m.store.DeletePrefix(ctx, pack.Prefix(j.ID())); err != nil {
				b.Fatal(err)
			}
			step("seal and upload", func() (err error) {
				j = must(NewJob(b.TempDir(), in, JobOptions{Cap: DefaultCap}))
				_, err = c.Submit(ctx, j, in, nil)
				return err
			})
			m.acceptAll(j)
			step("summary", func() error { _, err := c.Summary(ctx, j); return err })
			step("labels", func() error {
				for label, err := range c.Labels(ctx, j) {
					if err != nil || label.State != Accepted {
						return fmt.Errorf("%+v: %w", label, err)
					}
				}
				return nil
			})
		})
	}
}
