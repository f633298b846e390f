#!/usr/bin/env python3
"""Compares ways to put a folder's files in groups. See journal/exposure-in-documents.md.

Usage: compare.py FOLDER
"""
import heapq
import pathlib
import statistics
import sys

PER_GROUP, CAP = 5, 0.005
sizes = [p.stat().st_size for p in sorted(pathlib.Path(sys.argv[1]).rglob("*")) if p.is_file()]


def in_order(heaviest):
    room, groups = heaviest * PER_GROUP * statistics.mean(sizes), [[]]
    for size in sizes:
        if len(groups[-1]) == PER_GROUP or groups[-1] and sum(groups[-1]) + size > room:
            groups.append([])
        groups[-1].append(size)
    return groups


def largest_to_lightest():
    groups = [[] for _ in range(-(-len(sizes) // PER_GROUP))]
    lightest = [(0, i) for i in range(len(groups))]
    for size in sorted(sizes, reverse=True):
        held, i = heapq.heappop(lightest)
        groups[i].append(size)
        if len(groups[i]) < PER_GROUP:
            heapq.heappush(lightest, (held + size, i))
    return groups


ways = {f"in order, cut at {h}": in_order(h) for h in (float("inf"), 2, 1.5, 1)} | {"largest to lightest": largest_to_lightest()}
for name, groups in ways.items():
    cap, weights = int(CAP * len(groups)), sorted(map(sum, groups))
    documents = sum(sorted(map(len, groups))[-cap:])
    print(f"{name}: {len(groups)} groups, spread {statistics.pstdev(weights) / statistics.mean(weights):.2f}, "
          f"p99 {weights[len(weights) * 99 // 100] / statistics.mean(weights):.1f} means, "
          f"at worst {documents / len(sizes):.2%} of documents and {sum(weights[-cap:]) / sum(sizes):.2%} of bytes")
