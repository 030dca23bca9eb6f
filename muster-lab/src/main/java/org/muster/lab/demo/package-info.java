/** A tour of Muster's promises on a local pact, for someone who has just cloned the project. */
package org.muster.lab.demo;
