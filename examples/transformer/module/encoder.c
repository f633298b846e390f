#include "encoder.h"

#include "curves.h"
#include "data.h"
#include "matrix.h"

typedef struct {
  Matrix weights;
  const float *bias;
} Dense;

typedef struct {
  const Floats *gain, *bias;
} Norm;

typedef struct {
  // attend gives a token's query, key and value, one after another. Queries are scaled already.
  Dense attend, mix, widen, narrow;
  Norm after_mix, after_narrow;
} Layer;

static Shape shape;
static const float *word_vectors, *position_vectors;
static Norm first_norm;
static Layer *layers;
static Dense pooler, classifier;

// state has a row for each token. The others are scratch.
static float *state, *update, *wide, *scores, *values, *zeros;
static Matrix left, right;

static int round_up(int n, int unit) { return (n + unit - 1) / unit * unit; }
static float *allocate_floats(int n) { return allocate(n * sizeof(float)); }
static const void *next_floats(int n) { return next_array(n * sizeof(float)); }

static Dense next_dense(int outputs, int inputs) {
  Dense d = {.weights = {.rows = round_up(outputs, RIGHT_TILE), .width = inputs}};
  d.weights.elements = (v128_t *)next_array(d.weights.rows * inputs * sizeof(int16_t));
  d.weights.scales = (float *)next_floats(d.weights.rows);
  d.bias = next_floats(d.weights.rows);
  return d;
}

static Norm next_norm(void) {
  const Floats *gain = next_floats(shape.hidden);
  return (Norm){gain, next_floats(shape.hidden)};
}

void load_encoder(const Shape *given) {
  shape = *given;
  const int hidden = shape.hidden, rows = round_up(shape.positions, STRIDE);
  word_vectors = next_floats(shape.words * hidden);
  position_vectors = next_floats(shape.positions * hidden);
  first_norm = next_norm();
  layers = allocate(shape.layers * sizeof(Layer));
  for (Layer *l = layers; l < layers + shape.layers; l++) {
    l->attend = next_dense(3 * hidden, hidden);
    l->mix = next_dense(hidden, hidden);
    l->after_mix = next_norm();
    l->widen = next_dense(shape.inner, hidden);
    l->narrow = next_dense(hidden, shape.inner);
    l->after_narrow = next_norm();
  }
  pooler = next_dense(hidden, hidden);
  classifier = next_dense(shape.labels, hidden);

  const int widest = 3 * hidden + shape.inner + rows + shape.labels;
  state = allocate_floats(rows * hidden), update = allocate_floats(rows * hidden), wide = allocate_floats(rows * widest);
  scores = allocate_floats(rows * rows), values = allocate_floats(rows * hidden), zeros = allocate_floats(widest);
  left = (Matrix){.elements = allocate(rows * widest * sizeof(int16_t)), .scales = allocate_floats(widest)};
  right = (Matrix){.elements = allocate(rows * widest * sizeof(int16_t)), .scales = allocate_floats(widest)};
}

// apply may also work on a row beyond the last, to fill a tile. No other row depends on that.
static void apply(float *to, const Dense *dense, const float *from, int rows) {
  quantize(&left, LEFT_TILE, from, round_up(rows, LEFT_TILE), dense->weights.width, dense->weights.width);
  multiply(to, dense->weights.rows, &left, &dense->weights, dense->bias);
}

static void add_and_normalize(const float *change, const Norm *norm, int rows) {
  const int fours = shape.hidden / 4;
  const Floats *more = (const Floats *)change;
  for (Floats *x = (Floats *)state; rows-- > 0; x += fours, more += fours) {
    Floats sum = {0}, squares = {0};
    for (int i = 0; i < fours; i++) sum += x[i] += more[i];
    Floats mean = splat(total(sum) / shape.hidden);
    for (int i = 0; i < fours; i++) x[i] -= mean, squares += x[i] * x[i];
    Floats factor = splat(1 / __builtin_sqrtf(total(squares) / shape.hidden + shape.epsilon));
    for (int i = 0; i < fours; i++) x[i] = x[i] * factor * norm->gain[i] + norm->bias[i];
  }
}

// softmax works on count numbers, and clears the rest of the row.
static void softmax(float *row, int count, int width) {
  for (int i = count; i < width; i++) row[i] = -__builtin_inff();
  Floats *x = (Floats *)row, highest = x[0], sum = {0};
  for (int i = 1; i < width / 4; i++) highest = larger(highest, x[i]);
  highest = larger(larger(splat(highest[0]), splat(highest[1])), larger(splat(highest[2]), splat(highest[3])));
  for (int i = 0; i < width / 4; i++) sum += x[i] = exponential(x[i] - highest);
  Floats factor = splat(1 / total(sum));
  for (int i = 0; i < width / 4; i++) x[i] *= factor;
}

// attend leaves in update what the first askers of count tokens find in the others.
static void attend(const Dense *dense, int askers, int count) {
  const int hidden = shape.hidden, size = hidden / shape.heads, rows = round_up(askers, LEFT_TILE), width = round_up(count, STRIDE);
  apply(wide, dense, state, count);
  for (int head = 0; head < hidden; head += size) {
    const float *query = wide + head, *key = query + hidden, *value = key + hidden;
    quantize(&left, LEFT_TILE, query, rows, size, 3 * hidden);
    quantize(&right, RIGHT_TILE, key, round_up(count, RIGHT_TILE), size, 3 * hidden);
    multiply(scores, width, &left, &right, zeros);
    for (int i = 0; i < askers; i++) softmax(scores + i * width, count, width);
    for (int token = 0; token < width; token++)
      for (int i = 0; i < size; i++) values[i * width + token] = token < count ? value[token * 3 * hidden + i] : 0;
    quantize(&left, LEFT_TILE, scores, rows, width, width);
    quantize(&right, RIGHT_TILE, values, size, width, width);
    multiply(update + head, hidden, &left, &right, zeros);
  }
}

Verdict classify(const uint32_t *tokens, int count) {
  const int hidden = shape.hidden;
  for (int i = 0; i < count; i++) __builtin_memcpy(state + i * hidden, word_vectors + tokens[i] * hidden, hidden * sizeof(float));
  add_and_normalize(position_vectors, &first_norm, count);
  for (const Layer *l = layers; l < layers + shape.layers; l++) {
    // The classifier reads only the first token, so the last layer need work out no other.
    int rows = l == layers + shape.layers - 1 ? 1 : count;
    attend(&l->attend, rows, count);
    apply(update, &l->mix, update, rows);
    add_and_normalize(update, &l->after_mix, rows);
    apply(wide, &l->widen, state, rows);
    for (Floats *x = (Floats *)wide; x < (Floats *)(wide + rows * shape.inner); x++) *x = gelu(*x);
    apply(update, &l->narrow, wide, rows);
    add_and_normalize(update, &l->after_narrow, rows);
  }
  apply(update, &pooler, state, 1);
  for (Floats *x = (Floats *)update; x < (Floats *)(update + hidden); x++) *x = hyperbolic_tangent(*x);
  apply(wide, &classifier, update, 1);
  softmax(wide, shape.labels, classifier.weights.rows);
  Verdict best = {0};
  for (int label = 0; label < shape.labels; label++)
    if (wide[label] > best.probability) best = (Verdict){label, wide[label]};
  return best;
}
