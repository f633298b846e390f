#include "words.h"

#include <stdbool.h>

// A List is strings that lie end to end. String i runs from starts[i] to starts[i + 1].
typedef struct {
  const uint32_t *starts;
  const uint8_t *text;
  uint32_t count;
} List;

// spellings has what each code point becomes: lower case with no accent, and punctuation between spaces. convert.py
// asks the model's own tokenizer for them, so the module needs no tables of Unicode.
static List spellings;
// pieces are sorted, and have piece_ids. One that begins a word starts with a space.
static List pieces;
static const uint32_t *piece_ids;
static const struct { uint32_t first, last, unknown; } *marks;

// A word of more characters is unknown.
enum { LONGEST_WORD = 100 };
// Code points from here on are tags or private, which BERT drops. Those between the last spelling and these are unknown letters, as that is.
enum { PRIVATE_PLANES = 0xe0000 };

static List next_list(void) {
  Bytes starts = next_bytes();
  return (List){(const uint32_t *)starts.at, next_bytes().at, starts.size / sizeof(uint32_t) - 1};
}

static Bytes item(const List *list, uint32_t i) { return (Bytes){list->text + list->starts[i], list->starts[i + 1] - list->starts[i]}; }

void load_words(void) {
  marks = next_array(sizeof *marks);
  spellings = next_list();
  pieces = next_list();
  piece_ids = next_array(pieces.count * sizeof(uint32_t));
}

static int compare(Bytes a, Bytes b) {
  for (uint32_t i = 0; i < a.size && i < b.size; i++)
    if (a.at[i] != b.at[i]) return a.at[i] - b.at[i];
  return (int)a.size - (int)b.size;
}

static bool find_piece(Bytes text, uint32_t *id) {
  for (uint32_t low = 0, high = pieces.count; low < high;) {
    uint32_t middle = (low + high) / 2;
    int order = compare(text, item(&pieces, middle));
    if (order == 0) return *id = piece_ids[middle], true;
    if (order < 0) high = middle;
    else low = middle + 1;
  }
  return false;
}

static bool continues(uint8_t byte) { return (byte & 0xc0) == 0x80; }

// A Word has a space, and then as much of its text as a known word can have.
typedef struct {
  uint8_t text[1 + 4 * LONGEST_WORD];
  uint32_t size, characters;
} Word;

// split takes the longest piece each time, and returns how many there are. It returns 0 if some part is in none.
static int split(const Word *word, uint32_t *ids) {
  int count = 0;
  for (uint32_t start = 0, end; start < word->size; start = end) {
    for (end = word->size; !find_piece((Bytes){word->text + start, end - start}, &ids[count]);)
      if (--end == start) return 0;
    count++;
  }
  return count;
}

static void end_word(Tokens *tokens, Word *word) {
  if (word->characters == 0) return;
  uint32_t ids[LONGEST_WORD];
  int count = word->characters <= LONGEST_WORD ? split(word, ids) : 0;
  if (count == 0) ids[count++] = marks->unknown;
  for (int i = 0; i < count && tokens->count < tokens->room - 1; i++) tokens->ids[tokens->count++] = ids[i];
  word->size = 1, word->characters = 0;
}

// next_point takes a character of UTF-8 from text. For a byte that begins none, it returns 0, which has no spelling.
static uint32_t next_point(Bytes *text) {
  static const uint32_t least[] = {0, 0, 0x80, 0x800, 0x10000};
  uint32_t lead = text->at[0], size = lead < 0x80 ? 1 : lead >= 0xf0 ? 4 : lead >= 0xe0 ? 3 : 2;
  uint32_t point = size == 1 ? lead : lead & (0xff >> size), taken = 1;
  while (taken < size && taken < text->size && continues(text->at[taken])) point = point << 6 | (text->at[taken++] & 0x3f);
  *text = (Bytes){text->at + taken, text->size - taken};
  if (taken < size || continues(lead) || point < least[size] || point >= PRIVATE_PLANES) return 0;
  return point < spellings.count ? point : spellings.count - 1;
}

static void add_text(Tokens *tokens, Bytes text) {
  Word word = {.text = " ", .size = 1};
  while (text.size > 0 && tokens->count < tokens->room - 1) {
    Bytes spelling = item(&spellings, next_point(&text));
    for (const uint8_t *byte = spelling.at; byte < spelling.at + spelling.size; byte++) {
      if (*byte == ' ') end_word(tokens, &word);
      else if ((word.characters += !continues(*byte)) <= LONGEST_WORD) word.text[word.size++] = *byte;
    }
  }
  end_word(tokens, &word);
}

void tokenize(Tokens *tokens, Bytes subject, Bytes body) {
  tokens->ids[0] = marks->first, tokens->count = 1;
  add_text(tokens, subject);
  add_text(tokens, body);
  tokens->ids[tokens->count++] = marks->last;
}
