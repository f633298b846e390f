package intake

// IsAttachment reports whether extraction made a row of another document's attachment.
func (in *Input) IsAttachment(row uint32) bool {
	if !in.IsExtracted() {
		return false
	}
	p := in.pieceOf(row)
	return p != nil && p.isAttachment
}
