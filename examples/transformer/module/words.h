// BERT's WordPiece tokenizer.
#pragma once

#include "data.h"

typedef struct {
  uint32_t *ids;
  int count, room;
} Tokens;

void load_words(void);

// tokenize fills tokens with the start of a subject and a body, between the model's two marks.
void tokenize(Tokens *tokens, Bytes subject, Bytes body);
