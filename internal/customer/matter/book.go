package matter

import (
	"context"

	"capline/internal/customer/sent"
	"capline/internal/proto/ident"
)

// CatchUp gives a book every list that its login can read, and that the cluster has whole.
func CatchUp(ctx context.Context, book *sent.Book) error {
	if _, lacksKey := book.Key(); lacksKey != nil {
		return nil
	}
	return book.CatchUp(ctx, sent.Allowance{FreshBudget: true, SendKept: book.Jobs()}, func(ident.Job) bool { return false })
}

// IsVoid reports whether a batch was taken back: its job ended before any owner was given a document.
func IsVoid(ctx context.Context, book *sent.Book, r Record) (bool, error) {
	if !r.Uploaded {
		return false, nil
	}
	return book.IsUnread(ctx, r.Job)
}
