package api

import (
	"cmp"
	"context"
	"slices"
)

// PreviewMerge is a page of a merge's dry run. Use Caller.PreviewMerge.
var PreviewMerge = Method[PreviewRequest, PreviewPage]{Name: "preview-merge", Roles: operators}

// A PreviewRequest asks what a merge would do to the uploads From a place on, which is the Next of the page before.
type PreviewRequest struct {
	Names []string `json:"names"`
	From  int      `json:"from,omitempty"`
}

// A PreviewPage has every run of some uploads. Next is zero on the last.
type PreviewPage struct {
	// Names are as in a MergeReply.
	Names   []string       `json:"names"`
	Effects []PlacedEffect `json:"effects,omitempty"`
	Next    int            `json:"next,omitempty"`
}

// A PlacedEffect has its job's Place among all jobs, since a rerun comes on its upload's page.
type PlacedEffect struct {
	Place  int       `json:"place"`
	Effect JobEffect `json:"effect"`
}

// JoinPreview makes the reply to a dry run from its pages.
func JoinPreview(fetch func(from int) (PreviewPage, error)) (reply MergeReply, _ error) {
	placed, err := AllPages(func(from int) ([]PlacedEffect, int, error) {
		page, err := fetch(from)
		if from == 0 {
			reply.Names = page.Names
		}
		return page.Effects, page.Next, err
	})
	if err != nil {
		return MergeReply{}, err
	}
	slices.SortFunc(placed, func(a, b PlacedEffect) int { return cmp.Compare(a.Place, b.Place) })
	for _, p := range placed {
		reply.Effects = append(reply.Effects, p.Effect)
	}
	return reply, nil
}

// PreviewMerge says what a merge would do to each job. A new leader costs it only the page in hand.
func (c *Caller) PreviewMerge(ctx context.Context, names []string) (MergeReply, error) {
	return JoinPreview(func(from int) (PreviewPage, error) { return PreviewMerge.Call(ctx, c, PreviewRequest{names, from}) })
}
