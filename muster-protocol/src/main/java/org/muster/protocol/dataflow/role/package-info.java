/** What all the roles at one peer share, from one query to the next. */
package org.muster.protocol.dataflow.role;
