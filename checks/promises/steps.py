"""The judge's part for the steps that other members do again, by docs/security.md."""

from scopes import warnings


class Steps:
    def checked(self, query):
        answer, asker = query["reply"], query["site"]
        covered, said = {each["site"] for each in answer["manifest"]["covered"]}, answer.get("checked")
        steps = [(holder, checkers) for holder, checkers in answer["checkers"] if covered != {holder}]
        confirmed = sum(bool(set(checkers) - {holder}) for holder, checkers in steps)
        self.expect(
            "checked counts",
            said == {"steps": confirmed, "of": len(steps)} and (steps or len(covered) == 1),
            query,
            f"it says {said}, and others have signed {confirmed} of its {len(steps)} steps",
        )
        self.expect(
            "all checked",
            confirmed == len(steps) and not warnings(answer, "sampled") + warnings(answer, "unchecked"),
            query,
            f"{confirmed} of {len(steps)} steps were checked, over {sorted(covered)}, with {answer.get('warnings')}",
        )
        checkers = {checker for _, checkers in steps for checker in checkers}
        self.expect(
            "who checks",
            (asker not in checkers or len(covered - {asker}) <= 1) and checkers <= self.addressed(query),
            query,
            f"its checkers are {sorted(checkers)}",
        )

    def nobody_accused(self):
        for event in self.events["final status"]:
            self.expect(
                "nobody accused",
                all(problem["code"] != "step_falsified" for problem in event["health"] or ()),
                event,
                f"it reports {event['health']}",
            )

    def checkers_audited(self):
        """A holder logs each checker before it shows it any rows."""
        logs = {event["site"]: event["forwarded"] for event in self.events["audit log"]}
        for query in (each for each in self.events["query"] if each["status"] == 200 and each["tag"] != "final"):
            for holder, checkers in query["reply"]["checkers"]:
                if checkers and holder in logs and self.eras[holder][-1].start < query["sent"]:
                    unnamed = set(checkers) - {holder, *logs[holder].get(query["reply"]["query"], ())}
                    self.expect(
                        "checkers audited",
                        not unnamed,
                        query,
                        f"{holder}'s audit log does not name its checkers {sorted(unnamed)}",
                    )
