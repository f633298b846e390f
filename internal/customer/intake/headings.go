package intake

import (
	"regexp"
	"slices"
	"strings"
)

// A sense is what a heading's word tells of a column that is not used.
type sense uint16

const (
	// explains is for those that name other rows for a reason of their own. A word that any of these lists lacks costs a flag.
	explains sense = 1 << iota
	// describes is for those that say something of a document, which others may share.
	describes
	// These do so only at a heading's start, at its end, or as all of it or of an inner key: "Source ID" may be a parent's.
	describesIfFirst
	describesIfLast
	describesAlone
	// measures describes too. Beside a word such as "family" it excuses only cells that are numbers or dates.
	measures
	// directs is for those that come with people, and with parents too: "Copy To", "Belongs To". It excuses only cells that are people.
	directs
	// mails is for those that excuse only cells that are addresses.
	mails
	// attaches is for those that can mean nothing but families, and endsRange for those that give a family's last document.
	attaches
	endsRange
	// namesKin is for the word that no other explains, in an export that has no other families.
	namesKin
	// holdsAttachments is for the keys under which JSON has those themselves.
	holdsAttachments
)

// senses has words in the singular. Two words that mean something else together are written as one.
var senses = func() map[string]sense {
	all := map[string]sense{}
	for meaning, words := range map[sense]string{
		explains: "dup dupe duplicate duplicated dedup dedupe deduped deduplicated deduplication thread threading threaded conversation convindex reply replies replied attachname attachmentname attachfilename attachmentfilename",
		describes: "hash md sha checksum user author custodian customer productid productno productnumber zipcode postal postcode phone telephone year month day weekday birthday " +
			"price amount score rating label labeled labelled category categories subcategory type subtype subject title summary description comment keyword topic subtopic " +
			"sender recipient participant owner assignee requester speaker creator organizer organiser publisher employee contact agent " +
			"folder subfolder path location director directory volume extension format lang language status matter department office company team country region city domain " +
			"channel chat account review reviewer reviewed confidential confidentiality privilege privileged created modified received application " +
			"address addr xorigin xfilename hostname ip latitude longitude " +
			"sentto sentfrom messageto messagefrom msgto msgfrom displayto addressedto deliveredto forwardedto assignedto shipto billto",
		describesIfFirst: "to from cc bcc mailto mailfrom mailcc mailbcc emailto emailfrom emailcc emailbcc",
		describesIfLast:  "cc bcc product zip note tag hashtag issue state update updated sent by",
		describesAlone: "age host mail email mailbox emailbox source datasource " +
			"name filename docname documentname firstname lastname fullname surname screenname displayname box boxid boxno boxnum boxnumber boxname",
		measures:         "date dated time timestamp size length count pages words",
		directs:          "to from",
		mails:            "mail email absender behalf",
		attaches:         "attach attached attachment attbeg attbegin attend attrange attid begatt beginatt endatt child children fam family families parent",
		holdsAttachments: "attach attached attachment child children",
		namesKin:         "fam family families",
		endsRange:        "end ending last range attend attrange endatt",
		// These tell nothing, and let a heading that has no spaces be divided rightly.
		0: numberWords + "all other orig original primary master near exact is has in of per on at file native text txt image page pg word char byte total mime content media record " +
			"meta data message msg index value code codes list zone tz utc gmt offset stamp mod modify access accessed print printed save saved create creation " +
			"rcvd recvd recv sort due appt meeting process processed load loaded full long short relative rel top root ultimate group set ref level att ext ids system sys os fs " +
			"edited pub geo week member estate capacity candidate validate validated consolidated timeline",
	} {
		for word := range strings.FieldsSeq(words) {
			all[word] |= meaning
		}
	}
	return all
}()

func senseOfWord(word string) (sense, bool) {
	if meaning, isKnown := senses[word]; isKnown {
		return meaning, true
	}
	meaning, isKnown := senses[strings.TrimSuffix(word, "s")]
	return meaning, isKnown
}

var (
	// beforeCapital finds where a change of case ends a word, as in "parentID" and "XMLFile", and not in "IDs".
	beforeCapital = regexp.MustCompile(`(\p{Ll})(\p{Lu})|(\p{Lu})(\p{Lu}\p{Ll}{2})`)
	letters       = regexp.MustCompile(`\pL+`)
	// root finds the words that no other has within it. Vendors put any abbreviation beside them, as in "NDUPID" and "hashval".
	root = regexp.MustCompile(`(thread|conversation|hash|checksum|custodian)|(dup)([^ao]|$)`)
)

// listsFiles matches the plain names of a document's own attachments. Under any other, a file that several rows name may be their parent.
var listsFiles = regexp.MustCompile(`^(e?mail|message|msg|file|all)?(attach|attached|attachment)s?(file|doc|document)?s?(list)?$`)

// headsNames matches the plain names of columns that hold names, in which a number is no document's.
var headsNames = regexp.MustCompile(`names?$`)

// countingWords matches a heading's words if they are "number of" something, or end in what is commonly counted.
var countingWords = regexp.MustCompile(`^(#|n|nb|no|nr|num|number|total) .*s$|(^| )((dis)?like|(up|down)?vote|(page)?view|share|retweet|repost|quote|reaction|favou?rite|bookmark|` +
	`follower|star|point|click|hit|visit|download|play|impression|mention|citation|answer|award|fork|slide|sheet|line|paragraph|character|edit|revision|redaction|error|attempt|retrie)s$|(^| )(qty|quantity)$`)

func headsCounts(heading string) bool {
	words := wordsOf(heading)
	if strings.HasPrefix(heading, "#") {
		words = slices.Insert(words, 0, "#")
	}
	return countingWords.MatchString(strings.Join(words, " "))
}

func wordsOf(heading string) (words []string) {
	heading = heading[:min(len(heading), maxNameBytes)]
	hasOneCase := heading == strings.ToUpper(heading) || heading == strings.ToLower(heading)
	for _, run := range letters.FindAllString(strings.ToLower(beforeCapital.ReplaceAllString(heading, "$1$3 $2$4")), -1) {
		words = append(words, divide(run, hasOneCase)...)
	}
	return words
}

// divide takes apart a run of known words, so "Filesize" has a size, and "Estate" no state. Where case shows no word's
// end, as in "GLOBALCUSTODIAN", the first or the last may be unknown.
func divide(run string, hasOneCase bool) []string {
	// from has the words of each end of the run that has only known ones.
	from := map[int][]string{len(run): {}}
	for start := len(run) - 1; start >= 0; start-- {
		for end := len(run); end > start && from[start] == nil; end-- {
			if _, isKnown := senseOfWord(run[start:end]); isKnown && from[end] != nil {
				from[start] = slices.Concat([]string{run[start:end]}, from[end])
			}
		}
	}
	if from[0] != nil {
		return from[0]
	}
	const shortest = 4 // Shorter ones occur within other words.
	for cut := shortest; hasOneCase && cut <= len(run)-shortest; cut++ {
		if len(from[cut]) > 0 && len(from[cut][0]) >= shortest {
			return slices.Concat([]string{run[:cut]}, from[cut])
		}
	}
	for cut := len(run) - shortest; hasOneCase && cut >= shortest; cut-- {
		if _, isKnown := senseOfWord(run[:cut]); isKnown {
			return []string{run[:cut], run[cut:]}
		}
	}
	return []string{run}
}

// senseOf returns what all the words of a heading tell.
func senseOf(heading string) (all sense) {
	words := wordsOf(heading)
	innerKey := len(words) - len(wordsOf(heading[strings.LastIndexByte(heading, '.')+1:]))
	for i, word := range words {
		if found := root.FindStringSubmatch(word); found != nil {
			all |= senses[found[1]+found[2]]
		}
		for j := i + 1; j <= len(words); j++ {
			meaning, _ := senseOfWord(strings.Join(words[i:j], ""))
			isFirst, isLast := i == 0 || i == innerKey, j == len(words)
			if isFirst && meaning.has(describesIfFirst) || isLast && meaning.has(describesIfLast) || isFirst && isLast && meaning.has(describesAlone) {
				meaning |= describes
			}
			all |= meaning
		}
	}
	return all
}

func (s sense) has(any sense) bool { return s&any != 0 }
