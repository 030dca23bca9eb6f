/**
 * Checks an answer's text. {@link org.muster.protocol.verification.ManifestRules} holds what any
 * reader can check, and {@link org.muster.protocol.verification.AnswerInspector} adds what only the
 * asking peer knows.
 */
package org.muster.protocol.verification;
