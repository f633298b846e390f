"""Puts the published models that the tests load into Hugging Face's cache, so that the tests can run with no network."""

import sentence_transformers
import transformers

EMBEDDER = "sentence-transformers/all-MiniLM-L6-v2"
WITH_WEIGHTS = {
    "distilbert/distilbert-base-uncased-finetuned-sst-2-english": transformers.AutoModelForSequenceClassification,
    "HuggingFaceTB/SmolLM2-135M-Instruct": transformers.AutoModelForCausalLM,
}
TOKENIZERS_ALONE = ["google-bert/bert-base-multilingual-cased", "FacebookAI/roberta-base", "FacebookAI/xlm-roberta-base"]

if __name__ == "__main__":
    sentence_transformers.SentenceTransformer(EMBEDDER)
    for name, kind in WITH_WEIGHTS.items():
        kind.from_pretrained(name)
    for name in [EMBEDDER, *WITH_WEIGHTS, *TOKENIZERS_ALONE]:
        transformers.AutoTokenizer.from_pretrained(name)
