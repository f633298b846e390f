// Transformer is an example Capline function with data. It gives each document the label of a BERT classifier, and
// that label's probability. ../README.md says how to use it.
#include <stdbool.h>

#include "data.h"
#include "encoder.h"
#include "words.h"

#define WASI(name) __attribute__((import_module("wasi_snapshot_preview1"), import_name(#name)))
#define EXPORT(name) __attribute__((export_name(#name)))
WASI(fd_read) int fd_read(int file, const Bytes *buffers, int count, uint32_t *done);
WASI(fd_write) int fd_write(int file, const Bytes *buffers, int count, uint32_t *done);
WASI(proc_exit) _Noreturn void proc_exit(int status);

enum { INPUT, OUTPUT, MESSAGES };
// Only so much of a document is searched for its first words.
enum { DOCUMENT_START = 256 << 10 };

static Bytes description, *labels;
static Tokens tokens;
static uint8_t *document, *skipped;

static Bytes text_of(const char *text) {
  Bytes bytes = {(const uint8_t *)text, 0};
  while (text[bytes.size]) bytes.size++;
  return bytes;
}

static void print(int file, Bytes text) {
  uint32_t done;
  fd_write(file, &text, 1, &done);
}

void fail(const char *reason) {
  print(MESSAGES, text_of("transformer: ")), print(MESSAGES, text_of(reason)), print(MESSAGES, text_of("\n"));
  proc_exit(1);
}

// read returns how much it read. The sandbox gives all that is asked for, until the input ends.
static uint32_t read(void *to, uint32_t size) {
  uint32_t done = 0;
  fd_read(INPUT, &(Bytes){to, size}, 1, &done);
  return done;
}

static bool starts_with(Bytes text, const char *lower_case) {
  for (uint32_t i = 0; lower_case[i]; i++)
    if (i == text.size || text.at[i] + (text.at[i] >= 'A' && text.at[i] <= 'Z' ? 'a' - 'A' : 0) != lower_case[i]) return false;
  return true;
}

static Bytes after(Bytes text, uint32_t size) { return (Bytes){text.at + size, text.size - size}; }

static Bytes after_line(Bytes text) {
  uint32_t size = 0;
  while (size < text.size && text.at[size++] != '\n') {}
  return after(text, size);
}

static bool starts_with_field(Bytes text) {
  uint32_t name = 0;
  while (name < text.size && text.at[name] > ' ' && text.at[name] <= '~' && text.at[name] != ':') name++;
  return name > 0 && name < text.size && text.at[name] == ':';
}

static Bytes after_field(Bytes text) {
  do text = after_line(text);
  while (starts_with(text, " ") || starts_with(text, "\t"));
  return text;
}

// How the fields start that mail programs write, and people do not. reference.py has the same list.
static const char *const HEADERS[] = {
    "from:", "to:", "cc:", "bcc:", "date:", "sent:", "sender:", "reply-to:", "in-reply-to:", "references:", "message-id:",
    "received:", "received-spf:", "return-path:", "delivered-to:", "errors-to:", "mime-version:", "precedence:", "importance:",
    "user-agent:", "dkim-signature:", "authentication-results:", "arc-", "content-", "list-", "resent-", "thread-", "x-",
};

static bool starts_with_header(Bytes text) {
  for (uint32_t i = 0; i < sizeof HEADERS / sizeof *HEADERS; i++)
    if (starts_with(text, HEADERS[i])) return true;
  return false;
}

// drop_headers moves the fields that are no headers to the front, and returns their length. "Note: pay" may well be the body.
static uint32_t drop_headers(Bytes fields) {
  uint8_t *front = (uint8_t *)fields.at;
  uint32_t kept = 0;
  while (fields.size > 0) {
    Bytes rest = after_field(fields);
    if (!starts_with_header(fields))
      for (const uint8_t *at = fields.at; at < rest.at; at++) front[kept++] = *at;
    fields = rest;
  }
  return kept;
}

// take_subject finds a subject among the fields that a document starts with. Such a document is mail, and text is left with its
// body. Only an empty line shows where that begins: without one, it is all that follows the subject. With one, the subject
// takes in the fields below it that are not known as headers.
static Bytes take_subject(Bytes *text) {
  Bytes subject = {0}, rest = *text;
  if (rest.size >= 3 && rest.at[0] == 0xEF && rest.at[1] == 0xBB && rest.at[2] == 0xBF) rest = after(rest, 3);
  if (starts_with(rest, "from ")) rest = after_line(rest); // A mailbox's own line.
  while (starts_with_field(rest)) {
    Bytes field = rest;
    rest = after_field(rest);
    if (!subject.at && starts_with(field, "subject:")) subject = (Bytes){field.at + 8, field.size - rest.size - 8}, *text = rest;
  }
  if (subject.at && (starts_with(rest, "\n") || starts_with(rest, "\r\n"))) {
    subject.size += drop_headers((Bytes){text->at, text->size - rest.size});
    *text = after_line(rest);
  }
  return subject;
}

static void print_record(Verdict verdict) {
  char score[] = ",0.0000]\n";
  for (int digits = verdict.probability * 10000 + 0.5f, at = 6; at > 0; at--)
    if (score[at] != '.') score[at] += digits % 10, digits /= 10;
  print(OUTPUT, text_of("[")), print(OUTPUT, labels[verdict.label]), print(OUTPUT, text_of(score));
}

EXPORT(_initialize) void initialize(void) {
  open_data();
  if (!starts_with(next_bytes(), "capline transformer 1")) fail("its data is not from this version of convert.py");
  const Shape *shape = next_array(sizeof(Shape));
  description = next_bytes();
  labels = allocate(shape->labels * sizeof(Bytes));
  for (int i = 0; i < shape->labels; i++) labels[i] = next_bytes();
  load_words();
  load_encoder(shape);
  tokens = (Tokens){.ids = allocate(shape->positions * sizeof(uint32_t)), .room = shape->positions};
  document = allocate(DOCUMENT_START), skipped = allocate(DOCUMENT_START);
}

EXPORT(describe) void describe(void) { print(OUTPUT, description); }

static uint32_t start_of(uint32_t size) { return size < DOCUMENT_START ? size : DOCUMENT_START; }

EXPORT(run) void run(void) {
  for (uint32_t size; read(&size, sizeof size) == sizeof size;) {
    Bytes text = {document, read(document, start_of(size))};
    for (size -= text.size; size > 0; size -= start_of(size)) read(skipped, start_of(size));
    Bytes subject = take_subject(&text);
    tokenize(&tokens, subject, text);
    print_record(classify(tokens.ids, tokens.count));
  }
}
