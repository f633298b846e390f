package pdf

import (
	"bytes"
	"encoding/ascii85"
	"encoding/binary"
	"errors"
	"hash/adler32"
	"io"
	"regexp"
	"slices"
	"strconv"

	"github.com/klauspost/compress/flate"
	"github.com/klippa-app/go-pdfium/requests"

	"capline/internal/customer/intake/extract"
)

// PDFium shows what is left of a damaged file and does not say so, and a label for that would pass for one of the whole.

// isCutShort matches a file that has no end.
func isCutShort(content []byte) bool {
	const lastBytes = 64 << 10
	end := bytes.TrimRight(content, "\x00")
	return !bytes.Contains(end[max(0, len(end)-lastBytes):], []byte("%%EOF"))
}

// checkWhole gives up on a file that has lost some of its middle. An encrypted one is checked as PDFium decrypts it.
func (r *reading) checkWhole(content []byte) {
	isEncrypted := got(r.FPDF_GetSecurityHandlerRevision(&requests.FPDF_GetSecurityHandlerRevision{Document: r.document})).SecurityHandlerRevision >= 0
	isWhole := hasWholeStreams(content, !isEncrypted, r.work)
	if isWhole && isEncrypted {
		plain := got(r.FPDF_SaveAsCopy(&requests.FPDF_SaveAsCopy{Document: r.document, Flags: requests.SaveFlagRemoveSecurity}))
		isWhole = hasWholeStreams(*plain.FileBytes, true, r.work)
	}
	if !isWhole {
		extract.GiveUp(extract.Damaged)
	}
}

var (
	// hasNoWords matches the dictionary of a picture, a font's shapes or the like, whose damage costs no text.
	// A table of objects is one: PDFium rebuilds it, and garbles it in a decrypted copy, since it was never encrypted.
	hasNoWords = regexp.MustCompile(`/Subtype\s*/(Image|Type1C|CIDFontType0C|OpenType|XML)\b|/Length1\b|/FunctionType\b|/Alternate\b|/Type\s*/XRef\b`)
	isDeflated = regexp.MustCompile(`/Filter\s*\[?\s*/FlateDecode\b`)
	isSpelled  = regexp.MustCompile(`/Filter\s*\[\s*/ASCII85Decode\s*/FlateDecode\b`)
	// mayBePadded matches that of an attached file or a colour profile.
	mayBePadded = regexp.MustCompile(`/EmbeddedFile\b|/Params\b|/N [134]\b`)
	// inlinePicture matches the start of one within a page, whose black is zeros.
	inlinePicture = regexp.MustCompile(`\bBI\s*/`)
	// statedLength has a second group if the length is in another object.
	statedLength = regexp.MustCompile(`/Length\s+(\d+)(\s+\d)?`)
	endStream    = []byte("endstream")
	// gap is what a sector that was lost leaves in an object, at the least.
	gap = make([]byte, 128)
)

// hasWholeStreams looks for gaps in what should be text, and tests the checksums of streams if those are not encrypted.
func hasWholeStreams(file []byte, isPlain bool, work *extract.Allowance) bool {
	const streamSteps = 1 << 10
	file = file[max(0, bytes.Index(file, []byte(magic))):max(0, bytes.LastIndex(file, []byte("%%EOF")))]
	unpacker := flate.NewReader(nil)
	for len(file) > 0 {
		work.Spend(streamSteps)
		objects, rest := cutAtStream(file)
		dictionary := objects[max(0, bytes.LastIndex(objects, []byte(" obj"))):]
		data := dataOf(dictionary, rest)
		length, isWhole := len(data), true
		switch {
		case hasGap(objects), hasLostEnd(dictionary, data):
			return false
		case !isPlain || hasNoWords.Match(dictionary) || len(bytes.TrimSpace(data)) == 0:
		case isDeflated.Match(dictionary):
			length, isWhole = inflate(unpacker, rest, data, work)
		case isSpelled.Match(dictionary):
			spelled, _, _ := bytes.Cut(data, []byte("~"))
			packed, _ := io.ReadAll(ascii85.NewDecoder(bytes.NewReader(spelled))) // A fault cuts it short.
			_, isWhole = inflate(unpacker, slices.Concat(packed, endStream), packed, work)
		default:
			isWhole = !hasGap(data) || mayBePadded.Match(dictionary) || inlinePicture.Match(data)
		}
		if !isWhole {
			return false
		}
		file = rest[length:]
	}
	return true
}

// cutAtStream returns what stands before the next stream's data, and all from there on.
func cutAtStream(file []byte) (objects, rest []byte) {
	const keyword = "stream"
	for at := 0; ; {
		i := bytes.Index(file[at:], []byte(keyword))
		if i < 0 {
			return file, nil
		}
		objects, at = file[:at+i], at+i+len(keyword)
		if bytes.HasSuffix(bytes.TrimSpace(objects), []byte(">>")) {
			return objects, bytes.TrimPrefix(bytes.TrimPrefix(bytes.TrimLeft(file[at:], " "), []byte("\r")), []byte("\n"))
		}
	}
}

// lengthIn is zero unless a dictionary itself states its stream's.
func lengthIn(dictionary []byte) int {
	if stated := statedLength.FindSubmatch(dictionary); stated != nil && stated[2] == nil {
		if length, err := strconv.Atoi(string(stated[1])); err == nil {
			return length
		}
	}
	return 0
}

// dataOf goes by a stream's length if its end is there, since an attached PDF has ends of its own.
func dataOf(dictionary, rest []byte) []byte {
	if length := lengthIn(dictionary); length > 0 && length < len(rest) && bytes.HasPrefix(bytes.TrimLeft(rest[length:], "\r\n"), endStream) {
		return rest[:length]
	}
	data, _, _ := bytes.Cut(rest, endStream)
	return data
}

// hasLostEnd matches a stream that has zeros where it should end, and so has swallowed the next object.
func hasLostEnd(dictionary, data []byte) bool {
	length := lengthIn(dictionary)
	return length > 0 && length < len(data) && bytes.HasPrefix(data[length:], gap[:len(endStream)])
}

// hasGap matches zeros that stand amid text. Tables of numbers have zeros too, and other control characters beside them.
func hasGap(data []byte) bool {
	const leastText = 16
	before, after, found := bytes.Cut(data, gap)
	isText := func(b []byte) bool {
		return len(b) >= leastText && !slices.ContainsFunc(b, func(c byte) bool { return c < '\t' || c > '\r' && c < ' ' || c > '~' })
	}
	after = bytes.TrimLeft(after, "\x00")
	return found && (isText(before[max(0, len(before)-leastText):]) || isText(after[:min(len(after), leastText)]))
}

// inflate takes a stream with all that follows it, since its data may have the word that ends one. Some writers omit the checksum, or the last block too.
func inflate(unpacker io.Reader, rest, data []byte, work *extract.Allowance) (length int, isWhole bool) {
	const headerBytes, sumBytes, stretch = 2, 4, 1 << 20
	packed, sum := bytes.NewReader(rest[min(headerBytes, len(rest)):]), adler32.New()
	err := unpacker.(flate.Resetter).Reset(packed, nil)
	for err == nil {
		var n int64
		n, err = io.CopyN(sum, unpacker, stretch)
		work.Spend(int(n) / 2)
	}
	if !errors.Is(err, io.EOF) {
		return len(data), bytes.HasSuffix(bytes.TrimRight(data, "\r\n"), []byte("\x00\x00\xff\xff"))
	}
	length = len(rest) - packed.Len()
	end := rest[length:min(len(rest), length+sumBytes+len(endStream)-1)]
	return length, bytes.Contains(end, endStream) || bytes.HasPrefix(end, binary.BigEndian.AppendUint32(nil, sum.Sum32()))
}
