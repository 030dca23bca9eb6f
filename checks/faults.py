"""The faults. Every run has all of them; the seed picks their order and their victims."""

import json
import os
import signal
import subprocess
import time
from contextlib import contextmanager
from itertools import product

from loads import LARGE_SITES, THIN_SITES


class Faults:
    def __init__(self, pact, recorder, clients, random):
        self.pact, self.recorder, self.clients, self.random = pact, recorder, clients, random

    def kinds(self):
        return [self.kill, self.leave, self.pause, self.partition, self.tangle, self.starve,
                self.wipe, self.roll_back_past_a_join, self.join_without_founders, self.kill_all]

    def inject_all(self, after_each=lambda: None):
        faults = self.kinds()
        for fault in self.random.sample(faults, len(faults)):
            time.sleep(3)
            print(f"  {fault.__name__}", flush=True)
            self.recorder.note("fault", name=fault.__name__)
            fault()
            after_each()

    def inject_apart(self):
        """Above, one fault excuses the refusals after the last. Here each lasts, or is over, long enough for answers to be owed."""
        faults = [self.kill_all, self.partition, self.tangle, self.kill_for_long, self.pause_for_long, self.kill_all]
        for fault in self.random.sample(faults, len(faults)):
            print(f"  {fault.__name__}, and calm", flush=True)
            self.recorder.note("fault", name=fault.__name__)
            fault()
            time.sleep(10)

    def victims(self, count):
        """The first is a large site."""
        small = sorted(set(self.pact.sites) - set(LARGE_SITES))
        return [self.random.choice(LARGE_SITES), *self.random.sample(small, count - 1)]

    @contextmanager
    def out_of_service(self, sites):
        """The only times at which a site owes its own clients no reply."""
        since = time.monotonic()
        yield
        self.recorder.note("outage", sites=sites, since=since)

    @contextmanager
    def stopped(self, sites, how=signal.SIGKILL):
        with self.out_of_service(sites):
            since = time.monotonic()
            self.pact.stop(sites, how)
            self.recorder.note("stopped", sites=sites, since=since)
            yield
            for site in sites:
                self.pact.start(site)
            self.await_status(sites, lambda status: True)

    def await_status(self, sites, wanted=lambda status: status["ready"]):
        give_up = time.monotonic() + 120
        for site in sites:
            while True:
                entry = self.recorder.call("status", site, "GET", "/v1/status")
                if entry["status"] == 200 and wanted(json.loads(entry["reply"])):
                    break
                if time.monotonic() > give_up:
                    raise TimeoutError(f"{site} is stuck at {entry['reply']}")
                time.sleep(0.1)

    def kill(self):
        with self.stopped(self.victims(3)):
            time.sleep(1)

    def kill_for_long(self):
        with self.stopped(self.victims(4)):
            time.sleep(8)

    def pause_for_long(self):
        self.pause_for(10, self.victims(4))

    def leave(self):
        with self.stopped(self.victims(2), signal.SIGTERM):
            time.sleep(1)

    def kill_all(self):
        with self.stopped(list(self.pact.sites)):
            pass
        self.await_status(self.pact.sites)

    def pause(self):
        for seconds in (0.5, 1.5, 5):
            self.pause_for(seconds, self.victims(3))

    def pause_for(self, seconds, sites):
        with self.out_of_service(sites):
            for site in sites:
                os.kill(self.pact.pid(site), signal.SIGSTOP)
            time.sleep(seconds)
            for site in sites:
                os.kill(self.pact.pid(site), signal.SIGCONT)

    def cut_for(self, seconds, pairs):
        with self.cut(pairs):
            time.sleep(seconds)

    @contextmanager
    def cut(self, pairs):
        since = time.monotonic()
        self.pact.cut(pairs)
        yield
        self.pact.heal()
        self.recorder.note("cut", pairs=pairs, since=since)

    def partition(self):
        few = self.victims(5)
        many = [site for site in self.pact.sites if site not in few]
        self.cut_for(7, [*product(few, many), *product(many, few)])

    def tangle(self):
        """A fifth of the links, each in one direction."""
        self.cut_for(6, [pair for pair in product(self.pact.sites, repeat=2) if self.random.random() < 0.1])

    def starve(self):
        """Busy loops on the peers' two cores hold up any thread at any point, while batches keep coming."""
        cores = sorted(os.sched_getaffinity(0))
        few = self.random.sample(cores, min(2, len(cores)))
        since = time.monotonic()
        self.pact.confine(few)
        hogs = [subprocess.Popen(["taskset", "-c", str(core), "timeout", "25", "sh", "-c", "while :; do :; done"],
                                 start_new_session=True)  # Linux shares a core out by session.
                for core in few * 6]
        for hog in hogs:
            hog.wait()
        self.pact.confine(cores)
        self.recorder.note("starved", since=since)

    def wipe(self):
        self.lose_disk(self.victims(2)[1])

    def roll_back_past_a_join(self):
        """The older disk lacks logs, answers and a member."""
        site = self.victims(1)[0]
        with self.clients.writers_held(site), self.stopped([site]):
            self.pact.copy_disk(site)
            self.recorder.note("disk copied", site=site)
        self.join()
        self.lose_disk(site)

    def join_without_founders(self):
        with self.stopped(self.pact.founders):
            self.join()

    def join(self):
        self.recorder.note("joining")
        newcomer = self.pact.add()
        self.recorder.note("member", site=newcomer, kind=self.pact.sites[newcomer]["kind"],
                           older=self.pact.runs_older_version(newcomer))
        self.clients.open_site(newcomer)
        time.sleep(3)

    def lose_disk(self, site):
        self.await_status(self.pact.sites)
        earlier_answers = list(self.clients.answer_ids)
        with self.clients.writers_held(site), self.stopped([site]):
            self.pact.replace_disk(site)
            self.clients.kept[site].clear()
            self.recorder.note("disk lost", site=site)
        self.await_status([site])
        # In a pact this small every site keeps every answer, so one that has caught up needs nobody.
        with self.cut([*product([site], self.pact.sites), *product(self.pact.sites, [site])]):
            for answer_id in earlier_answers[-5:] + earlier_answers[::max(1, len(earlier_answers) // 15)]:
                self.clients.fetch(site, answer_id, must_succeed=True)
        # Neither new batches nor a restart may make it forget the loss.
        time.sleep(2)
        with self.stopped([site]):
            pass
        self.await_status([site])
        time.sleep(3)
        self.recorder.call("accept", site, "POST", "/v1/recovery/accept")
        self.await_status([site], lambda status: not status["recovering"])


class HeavyFaults(Faults):
    """Also strikes the peers that hold others' rows just then. Those are the aggregators of the queries in flight."""

    def kinds(self):
        return super().kinds() + [self.pause_aggregators, self.kill_aggregators] * 2 + [self.strike_thin_sites]

    def aggregator(self):
        sites = list(self.pact.sites)
        return self.random.choices(sites, [0.01 + self.pact.metrics(site).get("aggregations_held", 0) for site in sites])[0]

    def pause_aggregators(self):
        for seconds in (0.7, 1.5, 2, 3, 4):
            self.pause_for(seconds, [self.aggregator()])
            time.sleep(2)

    def kill_aggregators(self):
        for _ in range(3):
            with self.stopped([self.aggregator()]):
                pass
            time.sleep(2)

    def strike_thin_sites(self):
        paused, killed = self.random.sample(THIN_SITES, 2)
        self.pause_for(3, [paused])
        with self.stopped([killed]):
            pass

    def note_releases(self, sites):
        for site in sites:
            released = [entry for entry in self.pact.audit_entries(site) if entry["outcome"].lower() == "released"]
            self.recorder.note("releases", of=site, passes=[
                [*(entry["asked"][key] for key in ("site", "as_of_millis", "query")), entry["release"]["rows"]] for entry in released])
