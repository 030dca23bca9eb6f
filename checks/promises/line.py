"""The judge's part for waiting and overload, by docs/overload.md."""

from typing import Any

Event = dict[str, Any]

MOST_OPEN = 256
# A question's place is given up a moment after its reply.
LINGERS = 2


class Line:
    def line(self) -> None:
        for query in self.events["query"]:
            if query["status"] == 429 and self.is_able(query):
                self.waited(query)
        for fault in self.faults:
            if fault["kind"] == "surge":
                self.surge(fault)

    def is_able(self, query: Event) -> bool:
        """A peer that is starting or stopping sends its clients to another with a 429 too."""
        span = query["site"], query["sent"], query["replied"] + 0.5
        return self.ready(*span) and not self.stopped(*span)

    def waited(self, query: Event) -> None:
        def end(other: Event) -> float:
            return other["replied"] if other["status"] else other["sent"] + other["body"]["deadline_ms"] / 1000

        waited = query["replied"] - query["sent"]
        others = sum(
            other["sent"] < query["replied"] and query["sent"] < end(other) + LINGERS for other in self.events["query"]
        )
        self.expect(
            "waits its turn",
            waited >= query["body"]["deadline_ms"] / 3000 or others > MOST_OPEN,
            query,
            f"it got a 429 after {waited:.2f} s of {query['body']['deadline_ms']} ms, beside {others} questions: "
            f"{query['reply']}",
        )

    def surge(self, fault: Event) -> None:
        queries = [query for query in self.events["query"] if query["tag"] == "surge" and self.is_able(query)]
        answered = sorted(query["replied"] for query in queries if query["status"] == 200)
        refused = sum(query["status"] == 503 for query in queries)
        times = [fault["began"], *answered, max((query["sent"] for query in queries), default=fault["began"])]
        pause = max(later - earlier for earlier, later in zip(times, times[1:], strict=False))
        self.notes.update(
            {
                "surge: answered": len(answered),
                "surge: 429": sum(query["status"] == 429 for query in queries),
                "surge: refused": refused,
            }
        )
        self.expect(
            "answers in a surge",
            pause < 20 and refused <= len(queries) / 10,
            fault,
            f"of {len(queries)} questions, {len(answered)} were answered and {refused} refused, "
            f"and for {pause:.0f} s no answer came",
        )
