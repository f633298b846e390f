// BERT, with a classifier on its first token.
#pragma once

#include <stdint.h>

typedef struct {
  int hidden, heads, layers, inner, positions, words, labels;
  float epsilon;
} Shape;

typedef struct {
  int label;
  float probability;
} Verdict;

void load_encoder(const Shape *shape);

// classify takes up to Shape.positions tokens.
Verdict classify(const uint32_t *tokens, int count);
