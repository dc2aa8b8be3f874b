#!/usr/bin/env python3
"""Groups the ruling waits of a `fairbuzz load` run by the player whom each room probably awaited last.

It reads the histories of rooms with at most 3,000 players. Each room counts with its median wait, once for each player.
"""
import argparse
import csv
import gzip
import json
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

Record = dict[str, Any]

# A player who left earlier than this before the opening counts as no longer awaited.
MAX_ABSENCE_MICROS = 15_000_000


class Sample(NamedTuple):
    wait_ms: float
    player_count: int
    description: str


def read_rooms(directory: Path) -> Iterator[Record]:
    for path in directory.glob("history-*[0-9].jsonl.gz"):
        with gzip.open(path) as lines:
            next(lines)
            yield from map(json.loads, lines)


def find_round(player: Record, number: int) -> Record:
    return next((record for record in player["rounds"] if record["round"] == number), {})


def classify_player(player: Record, question: Record, closed_at: int) -> tuple[int, str] | None:
    """Returns the time and the kind of the event that kept the player from responding, if there was one."""
    record = find_round(player, question["round"])
    was_seated = 0 < player["welcome_read_at"] < question["sent_at"] or record.get("displayed_at")
    if 0 < record.get("written_at", 0) <= closed_at or not was_seated or record.get("prompt_ineligible"):
        return None
    link = "fiber" if player["link"] == "fiber" else "mobile"
    for departure in reversed(player.get("departures", [])):
        if departure["start_at"] < closed_at and departure["end_at"] > question["sent_at"] - MAX_ABSENCE_MICROS:
            return departure["start_at"], f"{departure['kind'].lower()}, {link}"
    left_at = player["left_at"]
    if left_at == 0 or left_at > closed_at:
        return question["sent_at"], f"late, {link}"
    if player["leave_written_at"] == 0 and left_at > question["sent_at"] - MAX_ABSENCE_MICROS:
        return left_at, f"vanished, {link}"
    return None


def collect_samples(directory: Path, round_number: int | None) -> dict[str, list[Sample]]:
    with open(directory / "rooms.csv") as table:
        waits = {(row["room_id"], int(row["round"])): row["ruling_wait_p50_ms"] for row in csv.DictReader(table)}
    samples = defaultdict(list)
    for room in read_rooms(directory):
        for question in room["questions"]:
            wait = waits[room["room_id"], question["round"]]
            if not wait or round_number not in (None, question["round"]):
                continue
            read_times = [find_round(player, question["round"]).get("ruling_read_at") for player in room["players"]]
            closed_at: int = min(filter(None, read_times))
            events = filter(None, (classify_player(player, question, closed_at) for player in room["players"]))
            event_at, cause = max(events, default=(question["sent_at"], "nobody missing"))
            description = (f"{room['primary']} round {question['round']}: {cause} at "
                           f"{(event_at - question['sent_at']) // 1000}, ruling at "
                           f"{(closed_at - question['sent_at']) // 1000} ms")
            samples[cause].append(Sample(float(wait), sum(map(bool, read_times)), description))
    return samples


def find_percentile(samples: list[Sample], share: float) -> Sample:
    remaining_count = share * sum(sample.player_count for sample in samples)
    for sample in sorted(samples):
        remaining_count -= sample.player_count
        if remaining_count <= 0:
            break
    return sample


def print_causes(samples_by_cause: dict[str, list[Sample]], limit_ms: int) -> None:
    all_samples = [sample for samples in samples_by_cause.values() for sample in samples]
    total_count = sum(sample.player_count for sample in all_samples)
    print(f"cause: % of players, % of players over {limit_ms} ms, wait p10 p50 p90 max in ms")
    for cause, samples in sorted(samples_by_cause.items()):
        share = sum(sample.player_count for sample in samples) / total_count
        slow_share = sum(sample.player_count for sample in samples if sample.wait_ms > limit_ms) / total_count
        percentiles = " ".join(f"{find_percentile(samples, rank).wait_ms:.0f}" for rank in (0.1, 0.5, 0.9, 1))
        print(f"{cause}: {100 * share:.1f}, {100 * slow_share:.2f}, {percentiles}")
    for rank in (0.99, 0.995, 1):
        print(f"p{100 * rank:g} is {find_percentile(all_samples, rank).description}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="the --output of the run")
    parser.add_argument("--limit-ms", type=int, default=2200, help="default: %(default)s")
    parser.add_argument("--round", type=int, help="default: all")
    arguments = parser.parse_args()
    print_causes(collect_samples(arguments.directory, arguments.round), arguments.limit_ms)
