package matter

// A document stays in its matter though a later batch leaves it out. An extracted attachment is the exception,
// since its mail states all that it has: it is gone once a later batch has the mail without it.

type attachment struct {
	mail uint64
	// record is the last that had it.
	record int
}

// mails follows some attachments through a matter's records, which it knows by their places.
type mails struct {
	attachments map[uint64]attachment
	// unpackedIn has for each of their mails the last record with all of its attachments.
	unpackedIn map[uint64]int
}

func newMails() mails { return mails{map[uint64]attachment{}, map[uint64]int{}} }

// follow takes a row that may be an attachment.
func (m mails) follow(r Row, record int) {
	if r.Within == 0 {
		delete(m.attachments, r.ID)
		return
	}
	m.attachments[r.ID], m.unpackedIn[r.Within] = attachment{r.Within, record}, record
}

// see takes each row of a batch that was extracted.
func (m mails) see(r Row, record int) {
	if _, isMail := m.unpackedIn[r.ID]; isMail {
		m.unpackedIn[r.ID] = record
	}
}

func (m mails) isGone(id uint64) bool {
	a, isAttachment := m.attachments[id]
	return isAttachment && m.unpackedIn[a.mail] > a.record
}
