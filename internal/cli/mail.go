package cli

import (
	"capline/internal/base/words"
	"capline/internal/customer/submit"
)

// errUnreadable is for rows whose only problem is one that no further run can mend.
func errUnreadable(documents int) error {
	return exitErrorf(exitIncomplete, "no text could be extracted from %s, such as scans or encrypted files, and the column \"problem\" says why. Every other row is sound. "+
		"To label those, save their text and submit that", words.Count(documents, "document"))
}

func (n *narrator) noteRawMail(e submit.HasRawMail) {
	n.notef("Job %s is from an earlier release, whose models read mail raw: its labels may owe little to the bodies, and attachments have no rows. "+
		"`capline try` decodes the mail on this machine.", words.ShortID(e.Job))
}
