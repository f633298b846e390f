package pdf

// These are facts of ISO 32000's annex D, of Adobe's list of glyphs, and of the standard fonts' metrics.

// Each encoding starts at the code in its name.
const (
	standardFrom160 = "\ufffd¡¢£⁄¥ƒ§¤'“«‹›ﬁﬂ\ufffd–†‡·\ufffd¶•‚„”»…‰\ufffd¿\ufffd`´ˆ˜¯˘˙¨\ufffd˚¸\ufffd˝˛ˇ—\ufffd\ufffd\ufffd\ufffd\ufffd\ufffd\ufffd\ufffd\ufffd\ufffd\ufffd\ufffd\ufffd\ufffd\ufffd\ufffdÆ\ufffdª\ufffd\ufffd\ufffd\ufffdŁØŒº\ufffd\ufffd\ufffd\ufffd\ufffdæ\ufffd\ufffd\ufffdı\ufffd\ufffdłøœß\ufffd\ufffd\ufffd\ufffd"
	documentFrom128 = "•†‡…—–ƒ⁄‹›−‰„“”‘’‚™ﬁﬂŁŒŠŸŽıłœšž\ufffd€"
	symbolFrom32    = " !∀#∃%&∋()∗+,−./0123456789:;<=>?≅ΑΒΧ∆ΕΦΓΗΙϑΚΛΜΝΟΠΘΡΣΤΥςΩΞΨΖ[∴]⊥_\uf8e5αβχδεφγηιϕκλµνοπθρστυϖωξψζ{|}∼\ufffd\ufffd\ufffd\ufffd\ufffd\ufffd\ufffd\ufffd\ufffd\ufffd\ufffd\ufffd\ufffd\ufffd\ufffd\ufffd\ufffd\ufffd\ufffd\ufffd\ufffd\ufffd\ufffd\ufffd\ufffd\ufffd\ufffd\ufffd\ufffd\ufffd\ufffd\ufffd\ufffd€ϒ′≤⁄∞ƒ♣♦♥♠↔←↑→↓°±″≥×∝∂•÷≠≡≈…\uf8e6\uf8e7↵ℵℑℜ℘⊗⊕∅∩∪⊃⊇⊄⊂⊆∈∉∠∇\uf6da\uf6d9\uf6db∏√⋅¬∧∨⇔⇐⇑⇒⇓◊〈\uf8e8\uf8e9\uf8ea∑\uf8eb\uf8ec\uf8ed\uf8ee\uf8ef\uf8f0\uf8f1\uf8f2\uf8f3\uf8f4\ufffd〉∫⌠\uf8f5⌡\uf8f6\uf8f7\uf8f8\uf8f9\uf8fa\uf8fb\uf8fc\uf8fd\uf8fe\ufffd"
)

// namedGlyphs has those of the Latin encodings that are no letter with an accent.
const namedGlyphs = "AE=Æ Dcroat=Đ Eth=Ð Euro=€ Idotaccent=İ Lslash=Ł OE=Œ Oslash=Ø Thorn=Þ acute=´ ae=æ ampersand=& arrowleft=← arrowright=→ asciicircum=^ asciitilde=~ " +
	"asterisk=* at=@ backslash=\\ bar=| braceleft={ braceright=} bracketleft=[ bracketright=] breve=˘ brokenbar=¦ bullet=• caron=ˇ cedilla=¸ cent=¢ " +
	"circumflex=ˆ colon=: comma=, copyright=© currency=¤ dagger=† daggerdbl=‡ dcroat=đ degree=° dieresis=¨ divide=÷ dollar=$ dotaccent=˙ dotlessi=ı " +
	"dotlessj=\uf6be eight=8 ellipsis=… emdash=— endash=– equal== eth=ð exclam=! exclamdown=¡ ff=ﬀ ffi=ﬃ ffl=ﬄ fi=ﬁ five=5 fl=ﬂ florin=ƒ four=4 fraction=⁄ " +
	"germandbls=ß grave=` greater=> greaterequal=≥ guillemotleft=« guillemotright=» guilsinglleft=‹ guilsinglright=› hungarumlaut=˝ hyphen=- less=< " +
	"lessequal=≤ logicalnot=¬ lslash=ł macron=¯ middot=· minus=− mu=µ multiply=× nine=9 notequal=≠ numbersign=# oe=œ ogonek=˛ one=1 onehalf=½ onequarter=¼ " +
	"onesuperior=¹ ordfeminine=ª ordmasculine=º oslash=ø paragraph=¶ parenleft=( parenright=) percent=% period=. periodcentered=· perthousand=‰ plus=+ " +
	"plusminus=± question=? questiondown=¿ quotedbl=\" quotedblbase=„ quotedblleft=“ quotedblright=” quoteleft=‘ quoteright=’ quotesinglbase=‚ quotesingle=' " +
	"registered=® ring=˚ section=§ semicolon=; seven=7 six=6 slash=/ sterling=£ thorn=þ three=3 threequarters=¾ threesuperior=³ tilde=˜ trademark=™ two=2 " +
	"twosuperior=² underscore=_ yen=¥ zero=0 "

// The widths of ASCII from the space on, in thousandths of an em.
var (
	helveticaWidths = [95]uint16{
		278, 278, 355, 556, 556, 889, 667, 191, 333, 333, 389, 584, 278, 333, 278, 278, 556, 556, 556, 556, 556, 556, 556, 556, 556, 556, 278, 278, 584, 584,
		584, 556, 1015, 667, 667, 722, 722, 667, 611, 778, 722, 278, 500, 667, 556, 833, 722, 778, 667, 778, 722, 667, 611, 722, 667, 944, 667, 667, 611, 278,
		278, 278, 469, 556, 333, 556, 556, 500, 556, 556, 278, 556, 556, 222, 222, 500, 222, 833, 556, 556, 556, 556, 333, 500, 278, 556, 500, 722, 500, 500,
		500, 334, 260, 334, 584,
	}
	timesWidths = [95]uint16{
		250, 333, 408, 500, 500, 833, 778, 180, 333, 333, 500, 564, 250, 333, 250, 278, 500, 500, 500, 500, 500, 500, 500, 500, 500, 500, 278, 278, 564, 564,
		564, 444, 921, 722, 667, 667, 722, 611, 556, 722, 722, 333, 389, 722, 611, 889, 722, 722, 556, 722, 667, 556, 611, 722, 722, 944, 722, 722, 611, 333,
		278, 333, 469, 500, 333, 444, 500, 444, 500, 444, 333, 500, 500, 278, 278, 500, 278, 778, 500, 500, 500, 500, 333, 389, 278, 500, 500, 722, 500, 500,
		444, 480, 200, 480, 541,
	}
)
