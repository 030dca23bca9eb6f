package org.muster.lab.simulation.scenarios;

/**
 * What a run that kept every promise did.
 *
 * @param trace a digest of every frame's arrival; equal for two runs of one setup
 */
public record ScenarioReport(int sites, int queries, int answers, long frames, long trace) {}
