package submit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"

	"capline/internal/base/words"
	"capline/internal/customer/jobdir"
	"capline/internal/customer/sent"
	"capline/internal/proto/api"
)

// checkParams refuses those of a rerun if they quote a document. The upload's own were checked when it opened.
func (e *Engine) checkParams(ctx context.Context, input *jobdir.Job, params []byte) error {
	if len(params) < sent.ShortestTelling || bytes.Equal(params, input.Record().Params) {
		return nil
	}
	book, err := e.OpenBook(ctx, filepath.Dir(input.Dir()))
	if err == nil {
		err = book.FetchAll(ctx)
	}
	if err != nil {
		return err
	}
	passage, err := e.findInUpload(ctx, book, input, sent.PassagesOf(params))
	if passage != "" {
		return jobdir.ErrQuotes(passage)
	} else if err != nil {
		return fmt.Errorf("the parameters cannot be checked against the job's documents: %w", err)
	}
	return checkParamsAgainstOthers(book, input, params, "")
}

func (e *Engine) findInUpload(ctx context.Context, book *sent.Book, input *jobdir.Job, passages sent.Passages) (string, error) {
	passage, isWhole, err := input.Listing().FindInImprint(passages.FindInImprint)
	if errors.Is(err, jobdir.ErrNoImprint) {
		if err = input.Listing().MakeImprint(ctx, e.caller); err == nil {
			passage, isWhole, err = input.Listing().FindInImprint(passages.FindInImprint)
		}
	}
	if passage != "" || isWhole || err != nil {
		return passage, err
	}
	// Only the list has anything of the documents that were kept.
	list, found, err := e.listOf(ctx, input)
	if err != nil {
		return "", err
	} else if !found {
		return "", api.Errorf(api.Refused, "this profile has no list of them: rerun the job in the profile that submitted it")
	}
	return passages.FindInList(book.Fullest(list))
}

// checkParamsAgainstOthers refuses parameters that quote a document of another upload, since a prompt's examples often come from an earlier batch.
// A record that is damaged is that upload's trouble.
func checkParamsAgainstOthers(book *sent.Book, input *jobdir.Job, params []byte, wayOut string) error {
	if len(params) < sent.ShortestQuoted {
		return nil
	}
	passages := sent.PassagesOf(params)
	for _, id := range book.Jobs() {
		if id == input.ID() || slices.Contains(input.Record().OtherMatters, id) {
			continue
		}
		var listed *sent.List
		if list, found, _ := book.Find(id); found {
			listed = new(book.Fullest(list))
		}
		passage := passages.FindInOther(listed, func(search func(io.Reader) (string, error)) (found string) {
			if other, err := jobdir.OpenUnder(filepath.Dir(input.Dir()), id); err == nil {
				found, _, _ = other.Listing().FindInImprint(search)
			}
			return found
		})
		if passage != "" {
			return fmt.Errorf("%w. The document is one of job %s%s", jobdir.ErrQuotes(passage), words.ShortID(id), wayOut)
		}
	}
	return nil
}
