// Package extract has what every extractor gives. An extractor turns one kind of file into what a person sees of it.
package extract

import (
	"capline/internal/proto/spec"
)

// PGPMessage begins a text that is encrypted.
const PGPMessage = "-----BEGIN PGP MESSAGE"

// MostBytes is the size of the largest file, of the largest part of one that is held whole, and of the longest text.
const MostBytes = spec.MaxGroupBytes

// The usual reasons why a file is unreadable.
const (
	Damaged   = "damaged"
	Encrypted = "encrypted"
	Scanned   = "scanned, or made of pictures, and needs OCR"
	TooLarge  = "over the limit of 64 MiB"
	TooDeep   = "nested past the limit"
	TooMuch   = "past the limit on the memory for one file"
	TooSlow   = "past the limit on the work for one file"
)

// A Result is one file as a person sees it.
type Result struct {
	// Text is UTF-8.
	Text []byte
	// Unreadable says why there is no Text, as in "damaged".
	Unreadable  string
	Attachments []Attachment
	// InlineImages counts the pictures within the text.
	InlineImages int
	// Skipped counts an archive's hidden files.
	Skipped int
	// IsContainer tells that the file is nothing but its Attachments.
	IsContainer bool
	// Failure is set if it is no fault of the file that it is Unreadable.
	Failure error
}

// An Attachment is a file that another carries.
type Attachment struct {
	// Name may be empty. Type is the media type, in lower case.
	Name, Type string
	// Content is UTF-8 if its carrier says that it IsText, and is otherwise the file's bytes.
	Content []byte
	IsText  bool
	// Unreadable says why there is no Content.
	Unreadable string
}
