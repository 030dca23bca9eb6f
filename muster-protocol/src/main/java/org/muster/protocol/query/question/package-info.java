/**
 * A client's question, which takes one query for each pass. This package decides which pass follows
 * which, and when one is asked again. The planning itself is behind {@code QuestionPlanner}.
 */
package org.muster.protocol.query.question;
