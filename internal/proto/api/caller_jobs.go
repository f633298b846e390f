package api

import (
	"context"

	"capline/internal/proto/ident"
)

// Status returns where a job stands.
func (c *Caller) Status(ctx context.Context, id ident.Job) (JobStatus, error) {
	return Status.Call(ctx, c, JobRef{Job: id})
}

// Jobs lists the customer's jobs, oldest first. For an operator it lists everyone's.
func (c *Caller) Jobs(ctx context.Context) ([]JobStatus, error) {
	return AllPages(func(skip int) ([]JobStatus, int, error) {
		page, err := Jobs.Call(ctx, c, JobsRequest{Skip: skip})
		return page.Jobs, page.Next, err
	})
}

// AllPages joins the pages of a list whose cursor is zero at the start and after the end.
func AllPages[T any, Cursor comparable](fetch func(Cursor) ([]T, Cursor, error)) ([]T, error) {
	all := []T{}
	var cursor, zero Cursor
	for {
		page, next, err := fetch(cursor)
		if err != nil {
			return nil, err
		}
		if all, cursor = append(all, page...), next; cursor == zero {
			return all, nil
		}
	}
}
