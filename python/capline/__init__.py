"""Converts Hugging Face models to files for `capline --model`."""


class Refusal(Exception):
    """Why a model cannot be converted, in words for the user."""
