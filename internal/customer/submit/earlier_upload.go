package submit

import (
	"context"
	"slices"

	"capline/internal/customer/intake"
	"capline/internal/customer/jobdir"
	"capline/internal/customer/sent"
)

// An earlier release sent replies and changed copies that today's rule keeps with the documents that they quote.
// Its upload cannot leave a group out. So one that broke off goes on as it began only if that sends no more of them, or the customer allows it.

// arrangeAsListed returns the input as an earlier release's unfinished upload has it, or nil. today has the fates that this release gives its rows.
// If only the customer's word is lacking, it notes in the job the rows that need it.
func (s *submission) arrangeAsListed(ctx context.Context, j *Earlier, own sent.Match, today []sent.Fate) (*Arrangement, error) {
	fates := slices.Repeat([]sent.Fate{sent.Leave}, s.scanned.Documents)
	for row, like := range own.Likeness {
		switch like {
		case sent.Same:
			fates[row] = sent.Send
		case sent.Kept:
			fates[row] = sent.Keep
		}
		if fates[row] == sent.Keep && today[row] != sent.Keep { // This request would not keep what that one did.
			return nil, nil
		}
	}
	shape := s.Shape
	shape.keepsNoMore = true
	arranged, err := shape.Arrange(ctx, s.scanned, fates, Ignore)
	if err != nil {
		return nil, unlessRefusal(err)
	}
	local := j.Folder.job
	if arranged, err = s.fitTo(ctx, arranged, local); arranged == nil || slices.Contains(s.sendKept, j.Job) {
		return arranged, err
	}
	var descriptors []intake.Descriptor
	for number := range local.Terms().Groups {
		if jobdir.IsStored(*j.Status, number) {
			continue
		}
		descriptors = arranged.Sent.AppendDescriptors(descriptors[:0], int(local.InputGroup(number)))
		for _, descriptor := range descriptors {
			if today[descriptor.Row] == sent.Keep {
				j.Folder.KeptToday = append(j.Folder.KeptToday, descriptor.Row)
			}
		}
	}
	if len(j.Folder.KeptToday) > 0 {
		return nil, nil
	}
	return arranged, nil
}
