package results

import "capline/internal/customer/jobdir"

// Unreadable documents are attachments, or mails, of which no text could be extracted. No function and no further run can label them.
const Unreadable LabelState = "unreadable"

// markUnreadable replaces what the function made of the empty documents that held their places.
func (o *outcome) markUnreadable(all []jobdir.Unreadable) {
	if len(all) > 0 {
		o.unreadable = map[int]string{}
	}
	for _, u := range all {
		if u.Index < len(o.rows) && (o.IDs == nil || o.IDs[u.Index] == u.ID) {
			o.rows[u.Index], o.unreadable[u.Index] = row{state: Unreadable}, u.Why
		}
	}
}
