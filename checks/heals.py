"""Partitions of many lengths and sizes, with dense questions around each heal, and a count of whom the answers leave out."""

import json
import threading
import time
from collections import Counter
from itertools import product

from faults import Faults
from owed import LEAST_DEADLINE_MS

CUT_SECONDS = (0.5, 1, 2, 3, 4, 5, 7, 7, 7, 9, 12, 16)
DENSE_BEFORE_SECONDS, DENSE_AFTER_SECONDS, DENSE_GAP_SECONDS = 1.5, 3.5, 0.08
CALM_SECONDS = 4


class Heals(Faults):
    """The only faults are partitions, so every site is running all the while."""

    def inject_all(self):
        time.sleep(8)
        for seconds in self.random.sample(CUT_SECONDS, len(CUT_SECONDS)):
            few = self.victims(self.random.randint(1, 6))
            many = [site for site in self.pact.sites if site not in few]
            print(f"  {len(few)} cut off for {seconds} s", flush=True)
            self.recorder.note("fault", name="partition")
            lead = min(seconds, DENSE_BEFORE_SECONDS)
            with self.cut([*product(few, many), *product(many, few)]):
                time.sleep(seconds - lead)
                asking = self.ask_densely(lead)
            for thread in asking + self.ask_densely(DENSE_AFTER_SECONDS):
                thread.join()
            time.sleep(CALM_SECONDS)

    def ask_densely(self, seconds):
        """Each question has a thread of its own, so that those that wait do not hold up the next."""
        threads = []
        for _ in range(round(seconds / DENSE_GAP_SECONDS)):
            terms = {"min_coverage": self.random.choice((0.1, 0.5, 0.5, 0.7, 0.9, 1)),
                     "deadline_ms": self.random.choice((3000, 6000, 6000, 10_000))}
            site, name = self.random.choice(sorted(self.pact.sites)), self.random.choice(("lookup", "census", "scanners"))
            threads.append(threading.Thread(target=self.clients.ask, args=(site, name, (20, None), terms)))
            threads[-1].start()
            time.sleep(DENSE_GAP_SECONDS)
        return threads


def report(judge):
    """It excuses only a site that is truly stale, and deadlines that owe nobody a place."""
    cuts = judge.owed.events["cut"]
    answers = [entry for entry in judge.owed.events["query"] if entry["status"] == 200 and entry["at"] > cuts[0]["since"]
               and json.loads(entry["body"])["deadline_ms"] >= LEAST_DEADLINE_MS] if cuts else []
    own_side, after_heal, asked_after_heal = [], [], 0
    for entry in answers:
        met = [cut for cut in cuts if cut["since"] < entry["at"]]
        # A long question may have met more than one partition.
        met = [cut for cut in met[:-1] if entry["sent"] < cut["at"]] + met[-1:]
        far_side = {receiver for cut in met for sender, receiver in cut["pairs"] if sender == entry["site"]}
        missing = [line for line in json.loads(entry["reply"])["manifest"]["missing"]
                   if not (line["reason"] == "stale" and judge.owed.may_be_stale(entry, line["site"]))]
        if near := [line for line in missing if line["site"] not in far_side]:
            own_side.append((entry, met[-1], near))
        if entry["sent"] > met[-1]["at"]:
            asked_after_heal += 1
            if missing:
                after_heal.append((entry, met[-1], missing))
    describe(f"of {len(answers)} answers omit a running site on the asker's own side", own_side)
    describe(f"of {asked_after_heal} answers to questions sent after a heal omit a running site", after_heal)


def describe(title, omissions):
    print(f"{len(omissions)} {title}. Reasons: {dict(Counter(line['reason'] for *_, lines in omissions for line in lines))}")
    for entry, cut, lines in omissions:
        print(f"    cut of {cut['at'] - cut['since']:4.1f} s, sent {entry['sent'] - cut['at']:+.2f} s and answered",
              f"{entry['at'] - cut['at']:+.2f} s from its heal, at {entry['site']}:",
              ", ".join(f"{line['site']} {line['reason']}" for line in lines))
