#!/usr/bin/env python3
"""Times what Python's mailbox and pypdfium2 take to get the text of a folder's mailboxes and PDFs, on all cores that it may use.

    scripts/extraction_peer.py FOLDER
    go test ./internal/customer/intake -run - -bench Collection -collection FOLDER

It does less than Capline: it leaves markup in, reads no file of Office, hashes nothing and keeps no text.
"""

import mailbox
import os
import pathlib
import sys
import time
from email.message import Message
from multiprocessing import Pool

import pypdfium2


def pdf_letters(content: bytes) -> int:
    try:
        return sum(len(page.get_textpage().get_text_range()) for page in pypdfium2.PdfDocument(content))
    except pypdfium2.PdfiumError:
        return 0


def part_letters(part: Message) -> int:
    content = None if part.is_multipart() else part.get_payload(decode=True)
    if not isinstance(content, bytes):
        return 0
    if content.startswith(b"%PDF-"):
        return pdf_letters(content)
    if part.get_content_maintype() != "text":
        return 0
    try:
        return len(content.decode(part.get_content_charset() or "cp1252", "replace"))
    except LookupError:
        return 0


def letters(path: pathlib.Path) -> int:
    if path.suffix == ".pdf":
        return pdf_letters(path.read_bytes())
    return sum(part_letters(part) for message in mailbox.mbox(path, create=False) for part in message.walk())


def main() -> None:
    start = time.perf_counter()
    paths = [path for path in pathlib.Path(sys.argv[1]).rglob("*") if path.suffix in (".pdf", ".mbox")]
    with Pool(len(os.sched_getaffinity(0))) as pool:
        total = sum(pool.imap_unordered(letters, sorted(paths, key=lambda path: -path.stat().st_size)))
    print(f"{time.perf_counter() - start:.2f} s for {total} letters")


if __name__ == "__main__":
    main()
