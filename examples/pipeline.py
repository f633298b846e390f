"""Labels a bucket's Parquet without one owner: python pipeline.py s3://BUCKET/KEY OWNER CAP"""

import sys

import capline

documents, conflicted_owner, cap = sys.argv[1:]

job = capline.submit(
    documents,
    model="distilbert/distilbert-base-uncased-finetuned-sst-2-english",
    cap=cap,
    exclude=conflicted_owner,
)
frame = job.wait().results().to_pandas()
print(frame)

audit = job.audit()
print(audit.conclusion)
sys.exit(0 if audit.verified else 1)
